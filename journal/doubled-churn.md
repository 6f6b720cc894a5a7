# Doubled churn

The problem: on a network as full as admission allows, a day of 10% churn an hour in place of 5% lost deliveries. [Two attempts](bugs/doubled-churn-loses.md) had failed.
A third found four changes that removed the loss with one working keeper, which was the simulator's default. With all eight keepers they only delayed it by three hours.

A model ran everything on this page. All figures are simulated unless they say "real". **Worst** is the most lots that one stripe lacked; 7 is a loss.
A **mender** is the relay that a keeper orders to make a copy.

## Why a doubling is survivable

A relay starts empty and fills no faster than its downlink. By arithmetic, at 10% churn the mean relay can hold 1,021 GB, and at 15% 841. Three copies need 983 GB, and two only 655.
So many lots must do with two copies, and each departure leaves some with one. All depends on how long those wait: a lot that loses its last copy costs 64 reads, on the same links.
That lengthens the wait, which makes more rebuilds.

## Why eight keepers did worse than one

We traced what each lot with one copy or none was waiting for, and how each rebuild began and ended. This is 100 relays with the four changes, in the two hours of the collapse:

| Rebuilds in hours 22 to 24 | Finished | Overtaken by another rebuild of the same lot | Mender left | Read |
|---|---|---|---|---|
| Ordered as rebuilds | 2 | 2 | 1 | 0.3 TB |
| **Ordered as copies, and turned into rebuilds when the holder left** | **135** | **229** | 31 | **24.6 TB** |

Our first suspects, abandoned rebuilds and keepers' orders for rebuilds, hardly mattered. There were four causes.

1. **A copy that lost its source became a rebuild, and stayed urgent.** It did so on whichever relay had the order, often a slow one, and then kept last copies waiting for hours. Rebuilds took 28 Gbit/s, and last copies 3.
2. **Several menders had an order for each such lot, and all of them rebuilt it.** Keepers ordered the second and third copy together. And once a lot had been late, no keeper believed another's mender, so each of the eight ordered its own. The lot stayed "late" until it had more copies than ever before.
3. **A keeper can't tell whether another keeper's order is urgent.** It took any copy on its way for the second, though that might wait in a routine queue. A lone keeper knows all orders.
4. **Refusals fed on themselves.** Eight keepers offered every short lot to every relay: 19 refusals for each copy made. That was also most of the simulator's time.

## What real relays did

The simulator gave urgent bytes strict priority on a link. Real relays did not: they started an urgent mend sooner, and then TCP shared the downlink among all flows.
On real processes, with one mender's downlink limited to 64 Mbit/s, routine repair moved **189 MB** while 120 MB of last copies came in. It now moves **34 MB**, most of which had been asked for before (one run each, of `TestLastCopiesOvertakeRoutineRepairOnAFullLink`).

| Way to overtake | Verdict |
|---|---|
| Stop routine pulls while a last copy runs | Not built: a last copy from a slow holder would idle the link, and in a bad hour there always is one. |
| Pace routine pulls to what is left of 90% of the link, paying as bytes arrive | Not built: each time the pace opens, routine repair would ask for its whole 30 MB window again. |
| **The same, paying as bytes are asked for, and first for all that is on its way** | Built. A last copy from a 5 Mbit/s holder leaves a 100 Mbit/s link over 75% used. |

The simulator is still kinder in two ways. It lets last copies go before uploads and recipients, with which real ones share a link. And it serves equals one after another, where real ones run side by side.
