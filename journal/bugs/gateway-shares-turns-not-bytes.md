# A busy gateway starved a latecomer
- Rows: D3
- Scripts: busy-gateway-starves-a-latecomer
- Tests: TestSmallMessagesWaitOnlyForTheirOwnBytes
- State: mended
- Cost: a caller who leaves a gateway or a middle relay wastes the rest of one turn, at most 18 kB

A model that tested the connections found it. Twenty members downloaded through a gateway of 40 Mbit/s. A minute after he began, a further member had 0.6 MB, where his share was 14 MB.

**Cause.** Members took turns, but a message of 100 bytes used up a turn just as 18 kB did. A download's handshakes therefore ran out of time and began again. They also waited behind all of the same member's pieces.

**Fix.** Every turn buys the same number of bytes, and a member keeps what a message leaves of it. Only one of a key's large steps waits for the turn at a time, so small ones pass the others. Middle relays use the same code. In the script the latecomer now has 1.9 MB after 13 s.

I first thought of charging a turn after its bytes have passed, which wastes nothing. But then each new address would get a turn for free, and strangers could exceed their rate.
