# One queue for a home

## The problem

In a model's trial of a studio's week, an urgent 100 kB waited 17 s behind 40 MB, which at 6 TB and 1 Gbit/s is 13 hours. `watch` took deliveries oldest first. The page had a queue of its own, in which three rows at 1 MB/s took 3 MB/s. A house could keep its line free by day only by stopping its watch, and the sender then saw a stall.

## Where the queue lives

A home's watches, autosends and page are separate processes, and any of them may be killed.

| Option | Why, or why not |
|---|---|
| One daemon that runs all transfers | No. Every command would need it, and its death would end them all |
| One shared file under a lock | No. A stopped process that holds the lock stops the others |
| A notice for each member, and every member computes the same order from all | Chosen. A dead member's lock is free at once, and a silent one counts for nothing after 20 s |

Members look once a second, and only while they have something to transfer. So two may disagree for a second, which costs a little more than the limit, or a pause.

A cap of three transfers for the whole home was dropped before it was built. The page's transfers never time out, so three stalled ones would have starved a watch. Each member keeps its own slots. For the same reason, a transfer that goes first stops pausing others once it has got no further for two minutes, and a watch treats a delivery as urgent for three tries only.

`send` and `receive` stay outside. Release f6dab36 promises that any number of them run at once, each with its own limit.

## A limit that changes

The page changed a row's limit by restarting the transfer. That is no way for hours or shares, since a resumed receive reads all that it has from the disk again: nine hours for 6 TB. So the line asks for its limit five times a second while it moves bytes, and tells the scheduler, which sizes its flows by the limit. A line with a fixed limit does none of that.

Shares are equal among the transfers that have moved data in the last five seconds. One that is slower than its share leaves the rest unused. A token bucket across processes would mend that, at the price of shared memory.

A pause does end the download, and its resume does read the disk again. Throttling the master to a trickle instead would have needed two downloads at once in a watch, with twice the memory, and relays would have taken the trickle for a dead peer. So a 6 TB download that is paused more often than its disk can read it is slow to finish.

## On the wire

Neither needed a new format. "Urgent" is an optional field of the offer: older relays and recipients skip it, and older record nodes refuse it plainly. In the encrypted listing it would have been hidden from relays, but a watch would have had to fetch every waiting delivery's listing to sort them.

"Paused" is a third kind of mark in the progress report with which a queued download already held its lease. It carries the present time, so a queue that has died shows as stalled after half an hour.

## Result

`TestAnUrgentFixOvertakesARunningMaster` sends 100 kB at the worst moment, just after a look of the watch, beside a master at a limit of 200 kB/s. It is signed for after 10.5 s of fake time, of which 9.5 s are the wait for the next look.

## What a second model's tests found

It ran real processes: two watches, an autosend and the page in one home, and record nodes of release f6dab36, also beside upgraded ones. A download that was paused after its expiry kept its data through kills and stops of both watches. A correction, a revocation or a cancel during a pause, and a full disk under the home, stopped no other transfer.

One transfer could wait for ever. The holders of an urgent download on the page were dead, on a network of 24 relays and with a limit of 100 kB/s. The download still searched, and read its record once a minute. The queue counted the line's bytes, took those calls for data, and so never let the master resume.

| Option | Why, or why not |
|---|---|
| A higher threshold | No. A search grows with the network |
| Count only finished bytes | No. At a low limit, minutes can pass between two |
| Count no traffic while the transfer says that it is held up, unless it finishes bytes too | Chosen. Shares of the limit still go by the line's bytes |

The one change to an existing test, in `watch_test.go`, renames a field and is as strict as before.

A third model read the fix and its tests. The existing calls of `Share` only gained an argument, and the new unit test checks both sides: a held-up transfer keeps the others paused only while it finishes bytes.
