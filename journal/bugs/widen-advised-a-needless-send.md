# A widen of two versions advised a needless send
- Rows: new
- Scripts: none
- Tests: TestWidenAdvisesToLeaveOutAVersionThatHasEnded
- State: mended
- Cost: none

Found by a model that tested `widen NEW EARLIER`. If the earlier version had ended, the hint was "send the package again", although leaving that version out works.

The hint came from the check that all edits share, which was written for one delivery. With several, `widen` now names the one to leave out.
