# Who takes a relay's connections

With 300 senders on 60 relays, [relays ran out of connections](busy-uplinks.md), and one needed 382 MB. The first mends made senders back off. This entry counts the connections, and mends what took most of them.

## The count

The model now gives every relay its 1,024 places, counts a splice against the middle relay, and closes connections in the real order.
These are the mean places in use on a reachable relay in `batonlab seeded busy --seed 7501`, before the changes below. Three relays vanish at 300 s.

| Held by | At 255 s, with 172 sends | At 315 s, with 146 |
|---|---|---|
| Senders: the first connection of each | 167 | 98 |
| Senders: splices to outbound-only holders | 186 | 48 |
| Senders: further flows | 170 | 34 |
| Relays: first connections and splices | 78 | 87 |
| Relays: further flows | 163 | **428** |
| Recipients | 24 | 178 |

A send needs one connection to each holder, on which it hears of its lots. Here that is 60, of which 30 also take a place on a middle relay.
It held 84 at 2 Mbit/s and 109 at 20. The rest are its calls, its gauges, and further flows, which it keeps for 30 s after their last use. Those do little harm, since a full relay can close the idle ones.

I had expected the senders to be the cause, but it was the relays. Each could dial 1,536 flows for its pulls and 512 for parity, and one had 2,210 sockets. After the failures those flows were all at work, and a relay closes none that is.
So the senders' quiet connections went instead, and the senders halved their number.

## The changes

| Same seed | Connections in use that were closed for room, by 315 s | Most sockets on a relay, of a sample every 30 s | Connections of a send at 2 Mbit/s, at 315 s |
|---|---|---|---|
| Before | 29,171 | 2,210 | 41 |
| A trial that bounds the relays' further flows | 2,968 | 1,200 | 78 |
| **That bound, rationed flows, and splices first** | 672 | 1,181 | 76 |

By 345 s the first had closed 91,481 and the last 1,852. The last two changes were not measured apart.

- **Each of a relay's two schedulers dials at most 96 flows beyond the first to each peer.** A bound on all connections would not do, since a relay in a large network has hundreds of peers. No other number was tried.
- **A crowded relay gives a key four flows.** Crowded means that three quarters of its places are at work or standing. This also holds back older programs.
- **A splice is closed before a standing connection.** Its caller dials again through any of three middle relays, so load moves off the full ones.

My first version of the ration closed a stream right after its handshake, and in the model that closed only 409. But a keeper's audit fetches a kilobyte on a stream of its own, which the model leaves out. A refusal would have made a busy holder count as silent.
So a stream counts as a flow only when it moves more than that, and a standing one is never refused.

Fewer holders for a small package would save connections too, but would cost durability. A full middle relay that refuses splices would let anyone who fills it drive its attached relays away. Neither was built.

## What they cost elsewhere

The differences are small, and go both ways. The runs include the bound on readers below. The real ones ran three times on a quiet 32-core machine, and the modelled ones had the seeds 8801 to 8803.

| | Before | After |
|---|---|---|
| `long-short`, p99 of sends; of receives | 1.031; 1.028 | 1.031; 1.027 |
| `small-homes`, the same for transfers of a minute or more | 1.162; 1.034 | 1.170; 1.036 |
| A real handoff of 2 GB on loopback | 2.47 to 2.59 s | 2.18 to 2.36 s |
| Eight real sends of 200 MB at 100 Mbit/s, to 16 relays at three sites | 18.9 to 20.1 s | 18.8 to 20.4 s |

`jam` and `mission` were not compared. [`long-double`](double-load.md#fresh-seeds-with-all-three-changes) and [`rush`](crowds.md#a-later-check-on-fresh-seeds) ran later, with other changes too.

## On real processes, with lower limits

A trial build had 200 places, 64 idle connections and 19 further flows. Senders at 1 or 2 Mbit/s each sent for a minute to 60 relays, and each package was then received. Half way through the sends, two relays were killed and one vanished.
"Before" is commit d004e836 and "after" has the engine of 79442053. Each cell is one run, on a machine that other work kept up to 100% busy.

| Senders; seed | Median and worst send, before | After | Holders taken for down after a closing, before; after | Most memory of a relay in MB, before; after |
|---|---|---|---|---|
| 30; 9601 | 1.18, 1.28 | 1.20, 1.25 | 96; 386 | 100; 95 |
| 30; 9602 | 1.21, 1.35 | 1.23, 1.40 | 343; 400 | 102; 98 |
| 30; 9603 | 1.17, 1.25 | 1.22, 1.37 | 164; 492 | 102; 100 |
| 80; 9601 | 1.43, 1.62 | 1.39, 1.58 | 1,933; 1,784 | 123; 109 |

Every transfer ended, and no promise was broken. **These runs show no clear gain in speed.** With 30 senders the median was a little worse on each seed, and more holders were taken for down.
Closing splices first is the likely cause, since a splice is often a sender's only connection to that holder. That was not tested apart. Relays may also need few further flows at such low rates.

## What the model still does not show

Without these changes it begins to run out of connections at about 150 sends, as the real run did. **It does not show the real slowdown.** Before the changes, the 90 long sends that had ended by 345 s had a median stretch of 1.10, where the real one was 1.99. With them, all 100 had 1.07.
The real machines were short of processor time, and up to 31 hosts shared an address, which closed the last quarter of each relay to them. The model has neither, so only another real run can show how much of that slowdown is gone.

A limit remains. Where every send uses every relay and half of those are outbound-only, each send takes two places on the average reachable relay, and more on a popular middle relay. So about 400 sends at once would fill them all.

## The memory

At about 60 KB each, 2,200 sockets take 130 MB. The model's relays also had up to 105 MB in buffers.

A third part had no bound. A reader took 272 KB before it queued for the host's lock, and on a host that is short of processor time all readers queue at once.
In a test program with 800 flows, two threads and slow steps, 755 to 800 held such a buffer together. Now a relay has 32 of them, and other readers get 16 KB.

| Three runs each, with both ends in one process | Peak memory | Processor time |
|---|---|---|
| No bound | 197 to 209 MB | 4.2 to 5.1 s |
| The others get 8 KB | 108 to 111 MB | 6.7 to 7.6 s |
| **The others get 16 KB** | 116 to 117 MB | 5.2 to 6.0 s |

Shorter reads mean more steps, which that program made costly on purpose. Readers could wait for a buffer instead. But TLS may have to write during a read, so 32 peers that read nothing could then stop a relay.
No profile was taken of the relay that needed 382 MB, so it is not proven that these were its causes.
