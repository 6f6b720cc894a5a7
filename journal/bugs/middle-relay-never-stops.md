# A middle relay never stopped, once a relay that it spliced to had frozen
- Rows: D1
- Scripts: middle-relay-never-stops
- Tests: TestAMiddleRelayStopsThoughItsSpliceIsStuck
- State: mended
- Cost: none

Found by a model that froze outbound-only relays during an upload. Their middle relays closed their ports on SIGTERM, and did not exit. The end of a drain or of a shift waits in the same place.

A stopping server closes its callers' connections. But one half of the splice was writing to the frozen relay and the other was reading from it, so neither noticed. The frozen relay's connection is now closed with the caller's. Gateways and punches already did that.

The script needs a socket to fill at the right moment, and often said "right" before the fix. The test uses pipes with no buffer, and fails every time without it.
