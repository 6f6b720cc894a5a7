# A repeated `--ref` and a second network's link denied a live delivery
- Rows: C4 of the list at bb3da490
- Scripts: ref-calls-a-live-delivery-ended, link-of-another-network-is-no-delivery
- Tests: TestARepeatedJobCallsNoLiveDeliveryEnded, TestAHomeTakesTheLinksOfAnotherNetwork
- State: mended
- Cost: a repeat without its files waits while the delivery is endangered

Models found both as testers. Each exited with 3, which says that there is no such delivery.

**The ref.** A job was repeated after its files had been overwritten, while two of three holders were away. The send went on to a new delivery, which the ref then refused. A send whose ref is spent now looks at that delivery alone. It uploads if it has the bytes, and otherwise waits for the relays. For `lost` it exits with 75, since that verdict is not final and waiting might never end.

**The link.** `status`, `check` and `heal` took the delivery's id from a link, and dropped its network. Every command that opens the home now lets a link in the delivery's place choose among the networks that the home knows. A Go program still chooses with `VisitContext` or `Client.On`.
