# A house could not cancel once the maker of its upload link was withdrawn
- Rows: B12
- Scripts: house-cannot-cancel-after-makers-withdrawal
- Tests: TestAHouseCancelsAfterTheMakersWithdrawalUnlessItIsWithdrawnToo
- State: mended
- Cost: none

A model that followed up other testers' leads found it. The house's `cancel` exited 1, and the maker's team still got the files.

The nodes refused every statement about a delivery whose invite is withdrawn, and such a delivery is charged to the maker's invite. The only exception was a deputy's cancel.
The exception now also covers the sender by an upload link, unless its own key is withdrawn.
