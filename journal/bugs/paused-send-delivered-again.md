# A send that was paused past its expiry made a second delivery
- Rows: new
- Scripts: paused-send-delivers-again-after-expiry
- Tests: TestASendThatIsPausedPastItsExpiryMakesNoSecondDelivery
- State: mended
- Cost: such a send exits with 1

A model found it while testing. After a pause, a send counts its copies again by resuming its own delivery. If that had expired meanwhile, even by the sender's own `expire`, it uploaded a new one as a rerun would. We had seen this path while [mending corrections](expired-correction-blocked-its-send.md), and wrongly took it for intended. A recount now says that the delivery has expired. Only a new run makes another.
