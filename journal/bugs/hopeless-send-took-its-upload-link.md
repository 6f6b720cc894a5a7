# A send that no gateway may carry took its upload link
- Rows: new
- Scripts: hopeless-send-takes-its-upload-link
- Tests: TestASendThatNoGatewayMayCarryLeavesItsUploadLinkUnused
- State: mended
- Cost: such a send first dials each record node directly. A computer that reaches no record node directly, but enough relays, now needs a link that allows a gateway; the manual never offered that setup

A model noted it while it mended [the advice](wrong-advice-behind-a-gateway.md). A house behind a proxy sent by a link for a region without a gateway. The send failed and advised another connection, but the link then worked on no other computer.

The send claimed the link first, and met the restriction only when it dialled a relay. It can't try a relay earlier, since only a link's owner is shown the roster. So the record nodes stand for the relays. If none can be reached directly, and the gateways' newest list has none that the link allows, the send waits and exits 75 as before, without a claim. A home that owns the link already is not checked.

The first form asked whether a direct dial had ever worked, and never refused: the third detour sets that time too. It also ran in `--dry-run`, which turned the wait into a warning about revocations. A dry run does not check the way to the relays, as for any other send.

A send still took the link if a gateway fitted but could not be reached. That is [mended](../last-wrong-answers.md#other-fixes). It takes the link if only the relays are blocked, as an unrestricted send does.
