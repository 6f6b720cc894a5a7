# A send behind a firewall uploaded everything, and then waited with a false reason
- Rows: C3
- Scripts: ten-reachable-relays-not-enough
- Tests: its scripts
- State: mended
- Cost: none

Found by a model that tested the documented limits. The sender reached 10 of 40 volunteers, whose shares could not hold three copies. It uploaded 100%, and said that relays were full.

A larger share would help colluders, so the send has to wait. It now stops putting pieces as soon as it finds that, says how many volunteers it reaches and needs, and goes on when more answer.
A firewall that drops calls, and does not refuse them, shows only after some seconds of upload. Calling every relay first would have slowed every send.
