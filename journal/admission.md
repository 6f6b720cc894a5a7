# Admission

The problem: fill most of the network, and still be able to finish and repair all that was
admitted. `docs/placement.md` has the rules.

## How much to promise

A property test offers three times the space of a random network of 3 to 20 relays, places what is
admitted against the real free space, removes one relay, and repairs. Every version passed the
default 100 cases at first; the failures needed hundreds or thousands.

| Version | Counter-example, capacities in MB | Cause |
|---|---|---|
| 85% of the sum, and 90% of it without the largest volunteer | 50, 50, 50, 90, 500 | a volunteer can hold only one copy of everything, so part of the sum was idle |
| Count only what fits with k different volunteers | 8 of 50, and 136, 297, 305, 485 | small relays filled to the brim, and the roomy ones held the lost lots already |
| Each relay's last fifth fills last | 3 of 50, and 324, 500, 500 | with one large relay gone, every third copy must go to a small one |
| Cap the largest volunteers after removing one, too | 4 of 50, and 242, 372, 445, 500 | placement gave a roomy relay only twice the median's lots, while admission counted all its space |
| Let a roomy relay take up to 16 times the median's lots | none in 24,000 cases | |

Capping every volunteer at twice the median would have been safe and simple. It was rejected because
a network of four large and five small relays could then fill only about a fifth of its space.

On real processes, 24 sends at once offered 8 relays three times their space. Six were handed off,
which is 75% of the disks, and 18 exited 75. The fullest relay was then killed, every lot got its
third copy back, and all six packages arrived (`internal/e2e/overload_test.go`).

## Spare copies took the headroom

The same test failed twice in two runs on two cores of an overloaded machine: after the kill, one
delivery stayed at two copies. Every disk was full to the last lot, the killed relay's too, and no
repair order had been taken. The senders had given slow holders spares, both had signed, and only a
release deletes a signed lot: deliveries had up to 288 copies where 210 were admitted.

A sender's spares beside holders that are only slow now have a budget: a twentieth of the delivery,
or a two-hundredth of the network's room if that is more. Holders that are dead or silent are still
replaced without limit. The test then passed twice in two runs on the same two cores.

## Taking turns

Ordering the line by arrival would give each record node its own order, so each could hold room for
a different offer and none would get a quorum. The line is ordered by the time in the signed offer.
Room is held only for the first offer, and only after it has waited a minute: otherwise the 18
senders that gave up in the test above would block the next one on an empty network. Both points
come from reasoning; no other design was built.

## A relay must also fill up

The usable capacity allows a third of the uplink for repair. But a new relay starts empty, and with
a symmetric link it needs a third of a mean life to fill. Over lifetimes that are exponential, such
relays are 85% full on average even if their downlinks never rest. So the 85% limit has no slack
where every relay is bound by a symmetric link, and the backlog check is what holds offers back.
This is arithmetic. The simulator agrees in kind: at 71% full, 2,000 such relays made good
the loss of a tenth of them in 84 minutes, where 20,000 nearly empty ones took 8. A run at the
limit itself was cut short after 5 hours, too early to tell.
