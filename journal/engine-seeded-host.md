# The seeded host

## The problem

The week-long simulator predicted a sender's p99 of 1.25 where 1,000 machines gave 1.73. It ran none of the data path, and
had no packets. The old engines could not be run from a seed at all, so a bad run could only be guessed at from logs.
The tail comes from slow start, full queues and frozen peers. A model has to have those, and the real machines.

## How much of TCP to model

| Option | For | Against |
|---|---|---|
| Fluid rates, shared max-min | fastest | No queue, loss or slow start. Those caused the old faults: handshakes that fill a slow link, flows that collapse. |
| Every packet | exact | A terabyte is 700 million packets. |
| **Trains of packets** through drop-tail queues, with CUBIC and BBR acting on their acks | 98 GB a second of CPU with a trivial machine on 16 flows | A train's acks come as one. |

A train is at most 8 ms of the slower link, and at most an eighth of a round trip of BBR's pace. Acks wake a flow only if it waits
for them. A timer is set only when a packet was in fact lost, so there are no spurious timeouts.

I ran plain Linux flows through the lab's packet fabric on 16 links, and the model on the same. Each flow does a
handshake and then sends for 25 s. Figures are Mbit/s in the 2nd second and from 10 to 25 s, of one run each.

| Link, 200 Mbit/s and 200 ms unless it says otherwise | Real | First model | Now |
|---|---|---|---|
| 1 BBR flow | 17, 105 | 7, 117 | 16, 105 |
| 8 BBR | 92, 194 | 50, 191 | 92, 180 |
| 150 BBR | 118, 189 | 121, 146 | 138, 185 |
| 8 BBR, 2% loss | 21, 182 | 18, 122 | 24, 182 |
| 48 CUBIC | 166, 193 | 148, 193 | 148, 193 |
| 100 CUBIC, 2% loss | 145, 48 | 87, 40 | 117, 44 |
| 450 CUBIC, 2% loss | 150, 189 | 141, 185 | 136, 189 |
| 70 BBR at 20 Mbit/s and 80 ms | 19, 19 | 13, 17 | 19, 19 |
| 70 BBR at 2 Mbit/s, 160 ms, 250 ms of queue | 0.7, 1.9 | 0.1, 1.9 | 0.1, 1.9 |

The first model passed my own test of steady rates, and was wrong in four ways:

| Seen | Cause |
|---|---|
| Half of 150 BBR flows carried nothing for 15 s. I first took it for the collapse that real flows show. | A paced train was let into the queue for the whole time over which it is spread. The queue was then over its depth, and every single resent packet was dropped. |
| BBR at 2% loss grew at a third of the real speed. | Recovery ended after one round trip and began again on the same ack, so the window never grew. Linux leaves it when the whole window is acknowledged. |
| CUBIC left slow start too low. | The loss in a train was counted before the packets ahead of it. |
| After three pings, a flow stayed at 35 kB/s. Only the real machines showed it, since my test sent bulk from the start. | Linux marks a flow as limited by its program at each write. The model did so only after one. |

What is still off: real flows are less even. The slowest of 48 BBR flows had 1.35 Mbit/s and the fastest 17, against 2.3 and 5.4.
Of 70 on 20 Mbit/s, a tenth of the real ones stood still for 15 s and none of the model's. Real flows also dip in the third second, after
slow start overshoots. So the model flatters a scheduler that opens too many flows.

## Against real processes

The small workload with seed 1, at commit 490b4fd, ran once on real processes on ten machines. The model played it five times, with the
same trips and faults but other ids and chances. I changed nothing in the model after seeing a real run of the workload.

| | Real p50 | Model p50 | Real p99 | Model p99 |
|---|---|---|---|---|
| 21 sends of about 20 s | 1.358 | 1.290 to 1.335 | 1.73 | 1.52 to 3.79 |
| 26 sends of 60 s or more | 1.177 | 1.165 to 1.173 | 1.27 | 1.24 to 1.71 |
| 21 receives of about 20 s | 1.084 | 1.076 to 1.085 | 1.146 | 1.139 to 1.185 |
| 56 receives of 60 s or more | 1.026 | 1.020 to 1.022 | 1.047 | 1.032 to 1.041 |

The medians are within 0.02, but for short sends, where the model is 0.02 to 0.07 too kind: most on links of 2, 10 and 200 Mbit/s, with
three sends on each. I have not found why; the evenness of its flows is my guess. The recipients' p99 is within 0.04.
With so few sends p99 is the worst one, and two runs of the model differ by far more than 0.05. So the senders' p99 is not shown to
be within that: the real one only lies inside the model's range.

An earlier real run had all six long sends hang, which the model did not show. They hung after exactly the time of a reservation, while the relay
still had the old path beside its machine, and no longer once that was gone. Whatever a role does around its machine is beyond the model's sight.

## Marks in place of cryptography

A buffer has no bytes, but a list of which piece's bytes lie where, and whether they are sound. A hash is the piece's name. No machine can
make either, so a check in a job's model is as true as the real one, and costs nothing. It also catches what real bytes would hide until a hash
fails far away: a range sent from the wrong offset, or a buffer that is returned while a job uses it, ends the run at that step.

The keepers run the real `repair.Duty`. What drives it, and the record nodes, are models: a call is its bytes and round trips, and admission is the real gate.
So the fourth promise (no plaintext) and the record's own agreement are not checked here.

## Planted bugs

A wrapper between a machine and its host rewrites events and effects, so `baton` has no switch. Sixteen are planted, five or six in each machine.
Fifteen are caught by the first seed. One of those was at first caught for the wrong reason: the wrapper looked into a buffer before
the same step's `Keep` had filled it. Planted properly, "checks no hash" needs a lying relay, and takes 28 seeds.

A real bug got past the host, since a thawed process read its connections in the order in which their news had come: a put was repeated when
its Have was read before its Ack. It now reads them in any order, and with that bug put back `send-busy-sender` fails on 6 seeds of 20.

My own wrong alarms were more than the machines' faults at first: a frozen relay keeps its buffers, a real store fills a damaged lot anew beside
the old one, and a listing of several pieces is not there when its first piece is.

The first random runs struck at random times, though most of their transfers last a few seconds. Faults now wait for a transfer to come some way, often 90 or 99%.
1,500 seeds reach 94 to 99% of the statements of the three machines and the scheduler. They don't reach a sender's false parity, a lost package,
the check of files that are already there, or eviction.

The first 10,000 seeds all replayed, and none gave wrong bytes or a false "safe". Three sends never ended, for two causes:

| Cause | Change |
|---|---|
| A holder that never answers the roll is present, so the sender saw no shortage. It kept a roster that lacked the only other relays. | The roster is renewed until the end. The scenario `late-relay` hung on each seed before. |
| A relay that was told to forget all its lots forgot the grant too, and the sender sends that once on a connection. | The grant goes again after a refusal. I found no fixed scenario for it. |

Both had vanished on a later commit, with the bugs still there: any change moves every seed. So read a failing seed on its own commit.
With both changes, at commit 6e81d54, seeds 20,000 to 29,999 broke no promise. They took 32 minutes of CPU.

## What stays in the week-long simulator

Its stand-in for a sender has a rule for lagging holders that imitated the old engine, so I took it out. In 12 hours of 250 relays the senders' median stretch then rose
from 1.22 to 1.95, which changes the load that the simulator is there to carry. The rule stays. Its p99 for senders is gone.

## Speed

I aimed at a minute for the full workload, from the network's own speed. That was wrong by far. The scheduler asks for ranges of 16 KiB on many
thin flows, so there is a step for each 4 kB. A step took 3 µs in a run with one transfer and 12 µs in the small workload, on a busy VM:
each touches another node's memory. The machines have 60% of that time. The small workload takes 2 minutes. I stopped the full one
after 11 minutes, at 285 of its 1,150 seconds and 3.7 GB.

| Tried | Gain | |
|---|---|---|
| Probes and announcements as delays on the links, with no TCP | not measured | kept: the full workload has 13,000 a second |
| Huge pages, and a third as many collections | 15% | only the second is kept |
| Each connection in one block of memory, and reading ahead for all events of the next half millisecond | 6% | taken back |

A later run of the full workload was stopped after 80 minutes, and it was not known whether it was stuck. It was only slow: `--progress`
showed it advancing evenly, at 17 to 25 µs a step. I expected one scan to stand out in the profile. None did: no function had over 9%, and
each one's time lay in its first touch of an object. On that VM, with its other cores busy, a miss of the cache took 390 ns, or 230 ns
with huge pages, but 12 ns if many were under way at once. So a step is about fifty misses.

Each figure is one pair of runs side by side, over the first 25 to 50 s of a workload. The VM's load moves such figures by a tenth.

| Tried | Gain | |
|---|---|---|
| Huge pages for the heap | 10% | kept |
| Reading ahead again, now with the processor's own instruction, 24 events at a time and four pointers deep | the network's part fell from about 35% of the time to 20% | kept |
| Less work in the machines: a plan no longer visits every flow twice and every source for splices, a sweep looks fellows up only on a new roster, and row sets work by words | 16%, with the same hash | kept |
| All three, on `small` and one core | 30.5 s to 24 s, beside huge pages alone | |
| A divided world on three cores, whose workers sleep between grains | 1.6 times: it waited for each worker to wake, even with no lane left | replaced |
| The same with workers that spin, and the busiest lane first | **2.8 times**, for the first 220 s of `full` (595 s to 215 s) | kept |

One core is therefore only about 1.4 times as fast as before, where I aimed at several times. Two thirds of the time is now in the machines,
spread over maps and small objects that a real program has in its cache. Reading ahead there would put the lab's needs into the product.

### A divided world

No packet takes less than 5 ms, so nodes can run apart for 4 ms. They are dealt to 64 lanes, each with its own agenda and chances, and
lanes exchange letters in a fixed order. So the run does not depend on the number of cores.

The question was what to do with all that is not a packet: keepers, record nodes, the gate, faults and the checks, which read any node's state.
Making each a message would have meant writing the models again. Running them first in each grain, at their true times, would have let a probe
book a link 4 ms ahead of the packets. They run between grains instead, up to 4 ms late, and take about 3% of the time. A call to the record
should thus take some 6 ms longer.

In the first 220 s of `full` with seed 1, 69 transfers ended both ways. Divided, the median send took 0.2% less and the median receive the same;
single ones differed by up to 6%. Only the full workloads are divided: in `small` a grain has too little work, and one core is 15% slower for it.
Splices, limits and proxies that cut are not modelled in a divided world, so `full-homes` has one core.

## The full size

Two seeds have run to their end; see [their figures](earlier-figures.md#the-full-size-modelled). Each is 270 million steps and 2.2 TB from the relays. One took 30 minutes on three cores and
21 GB, the other 20 minutes on eight that were shared. Nothing was stuck. The size showed what `small` can't:

| Seen | Cause, as far as it was found |
|---|---|
| Sends at 2 Mbit/s had 1.33 to 1.38 for 20 s, and up to 1.16 for a minute (seed 1). | With 200 relays a send has about 105 holders. Each cost 2.6 kB of roots at the end, 1.9 kB of grant at the start and a handshake: 0.7 MB, or 2.8 s. Holders now pass the roots on, and the worst of seed 1001 were under 1.30. |
| Sends of 20 s at 200 to 1,000 Mbit/s have 1.3 to 1.8 while the relays are busy, and about 1.2 before. **This is the short sends' p99, and is not mended.** | I guessed at the faults, but four such sends among all of them had 1.12 to 1.25. With no fault and a fifth of the relays' links they had up to 1.6. In that trace the link is full to the end, and the sender then spends 9 s replacing holders that lag, with others that are as busy. The report calls that `idle`, since one late put moves the last piece. |
| Senders at 1 Gbit/s for minutes have 1.08 to 1.13. | They put 40 to 90% of their parity themselves. |
| In seed 1002, two short sends waited 7 s after their last piece. | Not found. A trace takes another run. |
| Keepers ordered 16,000 to 37,000 mends that were needless, beside 5,000 that copied. | Not found. |

Beyond the parity that was left to them, users' extra bytes stayed under 5% at p99 in both runs.

With the faster host, 10,000 new random seeds broke no promise at commit 6d6ebe5, and 10,000 more at e0a7281. A seed takes about a quarter of a second of CPU.
400 of `random` and 400 of `random-homes` were run twice there, and all replayed.

The two untuned runs in the manual are of commits c05ccfa (seed 1001) and 7638128 (seed 1002).

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

The workloads are in `internal/lab/workload`, and `batonlab play` plays the same on real processes. For each of the worst transfers the report
says where the seconds went: before the first piece (`start`), with the link not full (`idle`), in bytes beyond the package (`waste`), and after the last piece (`tail`).

A run ends at the first step that breaks one of these:

| Of | Check |
|---|---|
| A sender | It is told to go only with a certificate on record and, for each lot, k receipts of the last 10 s from relays that have synced it. |
| A recipient | It commits only the sender's bytes, writes no piece twice, decrypts nothing before it has collected, and signs before it is told "complete". |
| A relay | It signs only for what is whole, synced and on record, and never drops that. |
| All | Buffers are used only while lent, sent only as what they hold, and stay within 200 MB in a relay and 400 MB in a user's program. |
| The end | Every transfer succeeds. In the random runs every lot also has its copies again, and relays have given their buffers back. |

`go test ./internal/lab/seeded` runs 100 random seeds and the fault scenarios, and shows that 16 bugs planted in the machines are caught.
