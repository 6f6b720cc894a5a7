# A waiting drain used up the relay's monthly limit
- Rows: new
- Scripts: none
- Tests: TestTheLastOfAMonthlyLimit, TestTheOperatorsCallsCostNoneOfTheMonth
- State: mended
- Cost: one more lock for each read and write of a relay's sockets

Found by a model that tested the operator's steps. `relay drain` asks for the status four times a second, through the port and the meter that peers use. That counted as 1 to 3 GB a day, and a last holder then rested for a month. Health checks paid too.

A connection that proves the relay's own key from its own machine is now free, and gets its handshake back. Exempting loopback would also have exempted peers that come through a tunnel.
