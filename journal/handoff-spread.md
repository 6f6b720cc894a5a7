# On how many relays a small package lies

## The problem

A package of 100 MB has one stripe of 70 lots, and each of its 210 copies had a relay of its own. Each costs two
handshakes and an audit of up to 33 kB, and the handoff waits for the worst of them. On 1,000 machines, with 7% of the
relays half-reachable, every send met about 15 bad ones.

## What sharing costs

The chance that one stripe loses more than 6 lots when a share of all relays vanishes at once. I laid stripes out
as the placer does, and estimated the chance from 20,000 draws that each force seven lots dead.

| Relays | 5% vanish | 10% | 20% |
|---|---|---|---|
| 53 | 2e-12 | 2e-8 | 1e-4 |
| 70 | 1e-13 | 4e-9 | 5e-5 |
| **105** | 1e-15 | 2e-10 | 2e-5 |
| 140 | 3e-16 | 5e-11 | 9e-6 |
| 210 | 1e-18 | 1e-12 | 2e-6 |

The design accepts 4e-10 and 6e-4 for 6 TB. I took the fewest relays that leave a small package as safe as that:
105 for one stripe, and 13 more for each further stripe, up to the earlier 262.

By arithmetic, narrower stripes do worse: 32+3 has the same parity and also needs 105 relays, and loses 5e-8 at 10%.

## What went wrong

A relay with under half the median uplink got a head start against it. With 210 picks that only delayed it. With 105 the pool
was full before its turn came. On 270 machines a relay of 250 Mbit/s got 1,290 MB and one of 100 Mbit/s 112 MB, so a
third of the network idled while the rest was at its limit. The head start now begins at a quarter of the median, and
the same roster gets 1.49 and 0.62 lots a relay.

## Entering at the nearest holder

A piece used to enter at the holder with least to pass on. It now also counts three round trips to that holder. With a holder in each
region, a sender in any of them needs about 8 flows and not 30 to 50, and fills its link at once. Doubling the cost
of two copies in one region raised the lots that span three regions from 96% to 100%, and from 92% to 97% on 56 unequal relays.

## Dialling ahead

Admission takes three round trips, and the first call to a relay took three more. The sender now picks from the last
roster that it saw and dials while it waits. It takes those relays as its first pool only if the fresh roster has them, so a stale
roster costs nothing but the dials. `join` saves a roster for the first send.

A package of 1 MB at 200 ms went from 17 round trips to about 14:

| Round trips | For |
|---|---|
| 3 | TCP, TLS and admission |
| 1 | reserving the lots |
| 4 to 5 | slow start of the pieces, and the last signature |
| 2 | the roll call, whose 16 KiB proofs don't fit a first window |
| 2 | the certificate's votes, and its write |

The goal is 10. Pieces of 40 kB, pieces sent before the reservation is confirmed, and a roll call that waits at the relay
would each save about one. I built none: the first doubles the lots, and together they would only just reach it.
