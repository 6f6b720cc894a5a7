# A send behind a firewall uploaded everything, and then waited with a false reason
- Rows: C3
- Scripts: ten-reachable-relays-not-enough
- Tests: its scripts
- State: partly: the send says why and waits, but only after it has uploaded for a second or so
- Cost: none

Found by a model that tested the documented limits. The sender reached 10 of 40 volunteers, whose shares could not hold three copies. It uploaded 100%, and said that relays were full.

A larger share would help colluders, so the send has to wait. It now stops putting pieces as soon as it finds that, says how many volunteers it reaches and needs, and goes on when more answer.
A firewall that drops calls, and does not refuse them, shows only after some seconds of upload. Calling every relay first would have slowed every send.

**Open.** The wait should come before the upload. The script allows a tenth of its package, and one CI run in four saw 11%. Its bound stays, and it is listed as open until the send holds its pieces back for the first answers.
