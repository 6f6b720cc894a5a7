# Measuring control traffic

## The problem

A restart of 104 relays on eight cores leaves a jam that does not clear, and a delivery of 3 MB costs the relays CPU-seconds. The first study of this needed a patched build.
`batonlab books` hid the cost that grows fastest. Its deliveries kept the sender's 210 to 640 holders, and its rest of one minute was shorter than a record node's round of verdicts.
A model ran and judged all that follows. Each row is one run, unless it says otherwise.

## What was built

- **`scripts/control-storm`** runs unchanged nodes, and reads their metrics. Calls, probes and refusals had metrics already, so only `baton_handshakes_total` is new.
  The trial build counted in a shared file, which survives a kill and includes the users. The driver scrapes just before each kill instead, and counts a handshake at its server.
  For one send the two agree: 1,955 handshakes then, and 2,026 and 2,074 now. Frames and checked signatures are no longer counted.
- **Each host calls from its own address,** chosen by a routing rule on its user id. The trial build had a switch in the dialler for that, and a new address for each command.
- **`batonlab books`** puts each lot where the keepers' placer puts it, among the relays of all its processes, so it follows any new rule of placement. It rests for two rounds of verdicts, and prints how many deliveries and holders a record node has judged.

## The figures before any cure

The machine had 32 cores and a load average of 49 to 315, which includes these runs. Other work took at most 0.6 of the cores that a run was pinned to, but the same work still cost 1.6 to 2 times the CPU time that the first study found.
That may be from the busy machine or from the driver's routing rules; the two were not run apart.
**So trust the counts, and measure the times again on a quiet machine.** Side by side on `one`, the relays of f6dab36 took 6.7 CPU-seconds and today's took 7.9. One pair of runs can't tell that from noise.

| After `scripts/control-storm BATON DIR` | Cores | Figure | Now | The first study, on f6dab36 |
|---|---|---|---|---|
| `storm` | 8 | Back at its pace | It had none: 40 commands were under way at the kill, and 144 a minute later | Never |
| | | The relays' CPU-seconds; handshakes; calls, for a delivery | 4.4; 429; 1,442 | 2.16; 299; 1,303 |
| | | Turned away by record nodes as busy | 6,347 | |
| `storm`, again | 8 | The same three rows | None: 58, then 167. 4.4; 497; 1,335. 9,385 | |
| `storm rate=1` | 8 | The median send before the kill, and a minute after it | 0.5 s; 41 s, with 58 commands under way | |
| | | The relays' CPU-seconds; handshakes; calls, for a delivery | 4.0; 416; 1,365 | |
| `one start=30 until=40 end=50` | 4 | All CPU-seconds; handshakes; calls | 9.3; 2,026; 2,601 | 5; 1,955; 2,100 |
| `reboot rate=0.5 start=30 until=90 reboot=300 end=390` | 4 | An hour at rest, scaled from 180 s: handshakes; the nodes' CPU-seconds | 4,081; 26 | 8,000; 35, from 700 s |
| | | Probes that one reboot draws, with 30 deliveries | 240, which is one from each keeper of each | 2,000 with 250, reasoned |
| `storm relays=30 rate=0.5 restart=15 warm=4 until=60 end=60` | 4 | Back at its pace | 13 s | |

`storm rate=1` shows the jam best on this machine: five cores carry the load before the restart, and eight don't after it. The full `rest` and `reboot` were not run, and 180 s is too short for a round of probes, so that hour is rough.

| Holders in `books` | 50 GB | 8 TB |
|---|---|---|
| Among 2,000 relays | 1,800 | 1,800 |
| Among 20,000 | not run | 18,000 |

That is every relay that may hold lots there, since a tenth are kept free to leave. It is an upper bound: all relays are equal, and every copy has been replaced.
The simulator, with unequal relays and coarser lots, has 1,486 and 11,973 for 8 TB after a day.
With `--relays 700 --deliveries 20 --rest 150s`, a delivery had 354 holders on average and 630 at most. A record node judged all 20, knew all 7,083 holders, and took 0.12 core. No larger run was made.

## What misled the driver

- **One small file system.** With 8 GB under relays that offer 10 GB each, an idle network made 500 to 2,000 calls a second, nearly all polls, and a send seemed to cost less than nothing. With a limit of 64 GB it makes 17 to 82.
  The likely cause is in `roster.SpaceMoved`: an empty relay whose disk limits it reports any change of its free space, and every relay hears of it. A volunteer's busy disk would do the same. That is not mended.
- **The driver starved in the jam,** and a kill that was due at 40 s came after three minutes. It now runs at a higher priority than the network, and stops if it falls 10 s behind.
- **Outbound-only relays refused their own health check,** which came from the host's other address. A relay's calls to itself now keep the address at which it listens.
- **A scrape is not free.** It runs the health check, which is a handshake and a call on each relay. Runs with an idle phase subtract that. `storm` has none, so it includes about five of each in a delivery.

## The trials that the cure builds on

These are from the first study, on f6dab36, with `storm`'s load. "Back" is from the kill until the last send of over 2 s has ended, as the driver has it.
The root is the number of triples of delivery, holder and keeper: 832 for 3 MB. Each is announced, verified and probed by itself, and a restart voids them all.
A jammed relay spent 24% of its time on announcements, 18% on signatures and only 6% on handshakes.

| Change | Relays' CPU-s | Handshakes | Calls | After the restart |
|---|---|---|---|---|
| None | 2.16 | 299 | 1,303 | Jammed: 79 commands under way at 90 s |
| One shared link for each pair of relays | 2.13 | 228 | 1,270 | Jammed: 80 at 80 s |
| TLS resumption | 2.23 | 296 | 1,243 | Jammed: 103 at 100 s |
| Dial budgets, and shedding handshakes | 2.23 | 307 | 1,304 | Jammed: 103 at 100 s |
| Eight commands at a time | 2.03 | 297 | 1,318 | Level at about 45 |
| Quiet: the roll call is the first announcement | 1.67 | 324 | 515 | Jammed: 95 at 100 s |
| Calm: a restarted holder gets 30 to 90 s to announce | 2.07 | 271 | 1,181 | Draining: 13 at 100 s, and 1,600 probes against 63,400 |
| Few: three keepers | 1.63 | 321 | 780 | Back after 29 s |
| Narrow: 16+4 lots | 1.41 | 241 | 1,145 | Back after 33 s |
| Quiet, calm, few, narrow and budgets | 0.71 | 186 | 560 | Back after 14 s, and 24 s at three sends a second |

What failed there:

- The link halved the sockets and saved no CPU. A relay needed 42 MB in place of 33.
- Resumption saved a sixth of a handshake, on 28% of them. A restart loses the tickets' key.
- Budgets and shedding doubled the failed handshakes. Delaying work that must still be done frees nothing.
- The first calm keepers also put off the probe of a record from an earlier boot, and ordered 274 needless copies. With that probe urgent they ordered 10 to 14, against 0 to 6 with no change.
- Three keepers without standbys are not safe. With 1% of colluders, all three neglect a delivery once in a million, which is the whole budget for loss.
- Narrow stripes upload 25% of parity in place of 9.4%, so they should stop at about 32 MB.
- Under the faults of `scripts/hundred-relays`, with packages of up to 30 MB, the best set saved 28% of the relays' CPU. Both it and the unchanged build failed the checker, on slow queries.
