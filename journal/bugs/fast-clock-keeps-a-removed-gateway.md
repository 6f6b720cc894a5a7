# One fast clock made a later offline removal of a gateway do nothing
- Rows: new
- Scripts: fast-clock-keeps-a-removed-gateway
- Tests: TestAWrongClockDatesNothingThatOthersJudge
- State: mended
- Cost: none

Found by a model that added a gateway under a clock that was a day fast, and then removed another in an offline folder from an earlier backup. Every step exited 0, and the gateway stayed listed.

A list's serial is at least the time at which it is signed, so that it follows lists that its folder has never seen. That time was the computer's, so the earlier list outranked the later. It is now the record nodes', which the command had already read.

An offline folder still has only its own clock, and `network update` still passes over an outranked list without a word.
