# Who builds the parity

## The problem

Parity is 9.4% of what the sender uploads, so its stretch can't go below 1.094. Relays could build it
from the ciphertext. Then 1.05 is within reach, if the sender's root still binds the parity.

## The two designs

1. **The sender uploads it.**
2. **Relays build it** (commit 77480ae, removed in the next). The sender computes and hashes the parity,
   so the signed roots bind it, but sends none. When a stripe's data lots are signed for, it orders one
   holder of each parity lot to rebuild it, with the code that repair uses. The other two holders copy
   from that one. The last stripe's parity is still uploaded, since the handoff would wait for it.

## The numbers

537 MB in 8 stripes of 256 KiB pieces, a sender limited to 100 Mbit/s, and 16 relays with their files
in memory. Both designs ran side by side, three times, on a machine with a load of over 200, and every
received copy was compared. Stretch is the handoff's time over the 42.9 s that the package needs.

| Relays' links | Parity from | Stretch | Sender uploads | Relays upload |
|---|---|---|---|---|
| no limit | sender | 1.109, 1.110, 1.111 | 1.101x | 2.43 to 2.44x |
| no limit | relays | 1.026, 1.028, 1.037 | 1.019x | 7.65 to 7.68x |
| 100 Mbit/s | sender | 1.110, 1.116, 1.125 | 1.101x | 2.47 to 2.51x |
| 100 Mbit/s | relays | 1.130, 1.147, 1.222 | 1.020x | 7.78 to 7.82x |

## The choice

The sender uploads it. Relay-built parity does pass the 1.05 mark, but only among relays with idle,
unlimited links. With links like the sender's own it was slower in all three runs, for a single sender.
And it triples what relays upload for a handoff, because each of six builders reads the whole stripe.
Relay uplink is what limits how much the network can hold.

I expected it to win on time even with limited relays, and to lose only on traffic. A builder has to pull
a whole stripe through its one link while it also takes its share of the next stripe.

## Not tried

One builder for all six lots would read the stripe once, so relays would upload about 3.3 times the
package and not 7.7. But it still pulls the whole package through one link a stripe at a time, and a
package of one stripe, which is anything under 1 GiB, gains nothing from either variant.
