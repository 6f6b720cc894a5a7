# A waiting drain undid its cancel
- Rows: new
- Scripts: none
- Tests: TestARestartKeepsTheLastOrderAboutADrain
- State: mended
- Cost: none

Found by a model that tested the operator's steps. `drain --cancel` exited 0, and after the restart the relay drained on. A `drain` in another terminal followed the relay by giving its order four times a second, and each wrote the order down again.

Once the order is saved, the command only asks for the status. It ends with an error when the order is gone.
