# A watch signed for a sender that it no longer trusted, and passed on a sender's words
- Rows: B13
- Scripts: none
- Tests: TestAnEventsTextHoldsNothingThatTheSenderWrote, TestTheLastEventOfADeliveryIsTrue
- State: mended
- Cost: none

A model that tested `watch`, hooks and JSON found both.

Trust was checked only at a look, which skipped the delivery being fetched. A download now checks it twice a second, also with `--once` and during an outage, and
ends with `untrusted`. A link's or a team's name is the sender's text, so an event for anyone else now has the contact's name or the id.
