# A relay with a monthly limit served nothing once its disk took no writes
- Rows: A11
- Scripts: capped-relay-bad-disk-serves-nothing
- Tests: TestARelayThatCannotWriteItsTrafficDownSaysSoAndServes
- State: mended
- Cost: a restart forgets the traffic since the disk failed, so restarts on a failed disk can pass the limit; a stalled disk holds traffic up once, for 3 s

Found by a model that tested custody. The last holder's disk turned read-only, and it left the network. On a frozen disk all its traffic hung, and `relay status` too.

The meter wrote each part of the allowance down before spending it, on the socket's path and under its lock, and rested if it could not.
It now waits 3 s for a write, and otherwise counts in memory, takes no lots, and says why. The limit still stops it.

The count can't both outlast a restart and need no disk. Writing down ahead enough to serve all that the relay holds would charge that much for every crash.
