# Bookkeeping at scale: what broke at 500, 2,000 and 18,000 relays

[The last figures](#the-figures-in-full) are at the end. Unless said, those before are from single runs on a 32-core
machine at a load of 200 to 900, where one process got half a core to two. CPU seconds mean more than times.

## How to play 20,000 relays on one machine

| Chosen | Instead of | Why |
|---|---|---|
| Played relays with real keys, TLS and dial-backs | Real processes | 28 MB each is 560 GB. |
| Several lab processes of 2,000 relays | One | Six open files a relay, and 20,000 a process. The one that times calls plays only 500: with 2,000, it was the bottleneck. |
| One port, and a loopback address for each relay | A port each | 18,000 listeners would leave too few ports for the connections. |
| No polls until all have enrolled | Polling from the start | Every relay would hear of every later one. |
| Salts tried until a real relay ranks first | Random deliveries | Four keepers among 2,000 would keep about five deliveries between them. |

## An idle relay that holds deliveries cost twice its allowance

Earlier figures were of empty relays. Half a minute after 40 deliveries, the mean of 500 was 0.95% of a core.
I expected keepers' probes. The profile showed the swarm and the scheduler instead: a lot that the sender had
left behind stays reserved for half an hour, and the swarm looked at it every 50 ms.

| Change | Mean of 500 relays, 30 to 90 s after the sends |
|---|---|
| none | 0.95% |
| the tick slows while no peer supplies the lot | 0.90% |

That fix missed, because a lot with all its rows and no roots counts as supplied. The tick now slows while
nothing moves, and the swarm left the profile. What remained was the closing of the uploads' connections after
90 s, so the lab now reports the first two minutes apart (0.50%) from the minute after (0.43%). Those windows
differ from the ones above, and the load had fallen to 27 to 63, so not all of the gain is the fix's. The busiest
relay still takes 1.1%. Fewer probes would lower that, and would find lost copies later; I did not try it.

## Twenty relays with a backlog flooded each other

The test of one relay passed. With twenty, and keepers that refuse for 30 s, 341,984 of 400,000 announcements
were missing two minutes after the outage. Four causes:

- **Stand-ins.** A holder had given up every keeper, so the first that answered again stood in for all the others
  and was due every delivery. A holder that hears from a keeper while most are given up now forgives them all.
  Without that, a test in virtual time sends 1,893 records to the wrong relays, beside 2,408 that are due.
- **The pause.** It had grown to minutes, and a new delivery waited it out. Now it does not.
- **The announcer** sorted all that was due after each request: a fifth of the CPU, with its scan.
- **The keeper** visited all its 5,000 deliveries whenever one's round ended: a third of the CPU. It now rests
  20 µs for each delivery between steps.

With all four fixed it still missed its limits on two cores (the new delivery took 19.5 s). Rather than change the
test, I ran it when the machine had cores to give. It passed there, and on a quiet machine (1.2 s and 39 s). The old
code was never run with that many cores, so only the test in virtual time compares the two fairly.

## A record node on an empty disk

The known figure was for the records: 68 s for 30,000. The larger cost is the roster, since every relay comes back
at once and needs the whole view.

- The node encoded a reply for each relay. Followers that are far behind now share a few, by rounding their
  cursors down. A semaphore on large replies was ruled out on paper: slow readers could hold it.
- It verified the same records, and fetched the same attachments, from four peers at once.

| 2,000 relays, 300 deliveries, load 270 to 290 | Before | After |
|---|---|---|
| Until it answers | 12.0 s | 7.1 s |
| Until it also lists the relays | 28.1 s | 10.5 s |
| Its CPU meanwhile | 22.7 s | 12.6 s |

On 30,000 records alone the start now takes 23 s, at a load near 25; the 68 s was at over 80, so the two don't compare.

At 18,000 relays, on a quiet machine, the node answered after 5.6 s and had not listed the relays 80 s later. I had fixed
what I expected and missed this. By the code, a relay that the empty node doesn't list is a stranger, whose poll for the
whole view is rationed, and only an answered poll tells it to check in. The ration gives about ten minutes for 18,000.
The fix that I tried is for a relay to check in when its poll is refused as busy. With it, 18,000 were listed 28 s after
the node answered (4 deliveries, load 243, peak memory 1.4 GB).

Its limit of 50,000 connections was also above the limit on open files, so callers could have taken the files
that it needs for dial-backs and merges. That was found by reading, not by a run.

## Every relay merged the whole roster for each change

That was 31% of an idle keeper's CPU among 2,000 relays. Merging only the changed relays takes 19 ms instead of
122 ms at 20,000. The keeper went only from 1.24% to 1.09% of a core, since its ten deliveries' probes are most of the rest.

## Unexplained

In one run of `crowd`, at a load over 1,000, a `baton send` died of a signal. The kernel had killed nothing for
memory. Process ids were wrapping within minutes and other fault tests were killing by id, but that is a guess.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

What many relays and deliveries cost a relay, a keeper and a record node. All nodes ran on one 32-core
machine over loopback, with their files in memory, so no figure includes a disk's sync or a link's delay.
Each is from one run, on a Xeon that ran other work unless said. "Load" is the machine's load average.

### 500 real relays

```sh
go run ./cmd/batonlab crowd --dir /dev/shm
```

It starts 500 relays on the real timers, hands off 40 deliveries of 20 MB at once, and kills the 25
fullest relays. It fails unless every recipient then gets its package, equal by SHA-256, and every lot
gets its three copies back.

| Phase | Seconds | Load | Relay's CPU, mean and most | Record node's CPU |
|---|---|---|---|---|
| Idle and empty | 60 | 39 | 0.09% and 0.18% of a core | 1.6% |
| 40 sends at once | 30 | 354 | 5.1% and 8.4% | 11% |
| The next two minutes | 120 | 63 | 0.50% and 1.0% | 2.0% |
| Idle, holding and keeping | 60 | 27 | 0.43% and 1.1% | 1.8% |
| 40 receives at once, after the kill | 2.1 | 27 | 1.7% and 7.1% | 36% |
| Until every lot is seen mended | 240 | 16 to 330 | 0.55% and 1.2% | 2.1% |

No relay passed 82 MB, and no record node 133 MB. Most of the time to mend is the timers' waiting.

The goal for an idle relay is 0.5% of a core. The table is from when keepers sent three times as many probes. Now, with the 40
deliveries sent one by one, the mean is 0.11% and the busiest relay takes 0.17%, over a minute at a load of 230.

The 40 sends saturate the machine, and the relays ended with 11,437 lot files where 8,400 are due.

### Thousands of played relays

```sh
go run ./cmd/batonlab books --dir /dev/shm --rest 30s
go run ./cmd/batonlab books --dir /dev/shm --rest 30s --relays 18000 --deliveries 3000
```

Five record nodes and four keepers are real processes. The lab plays the other relays and the users.

| Played | What it does |
|---|---|
| A relay | Has its own key, address and connections. Checks in, answers dial-backs and probes, holds a poll at each record node, and announces to the real keepers. |
| Churn | Each minute 10% of the relays report their space, 1% restart and 0.5% leave. |
| The largest delivery | 8 TB on 400 holders, to 40 recipients who report progress 19 times each |
| The others | 100 MB to 20 GB on 210 holders or more, to 1 to 40 recipients |
| Users | 16 at a time, calling back to back, so the times are those of busy nodes |

Forty deliveries are rigged so that each real keeper keeps ten. The mean in such a network is 1.2.

These ran on a 32-core EPYC with no other work, at a load of 12 to 45 from the lab itself. The larger run was
stopped before its completions.

| One record node, or one keeper | 2,000 relays, 300 deliveries | 18,000 and 3,000 |
|---|---|---|
| All handoffs: time, and the node's CPU | 3.9 s, 12 s | 103 s, 319 s |
| All recipients' calls: the same | 2.9 s, 8.9 s | 24 s, 79 s |
| The node with churn alone | 9.9% of a core | 87% |
| Its peak memory, with its mapped store | 278 MB | 1.9 GB |
| Its disk | 51 MB | 353 MB |
| From an empty disk until it answers on records | 0.7 s | 5.6 s |
| Then until it lists the relays again (on the Xeon at load 243, with 4 deliveries) | | 28 s |
| A keeper of ten deliveries with churn alone | 0.85%, 54 MB | 0.69%, 131 MB |
| Roster news to one relay | 1.0 kB/s | 8.9 kB/s |

The times are the caller's, with the quorum and its checks.

| Call: median and p99, in ms | 2,000 and 300 | 18,000 and 3,000 |
|---|---|---|
| Check-in, with churn alone | 1.3, 107 | 1.0, 56 |
| Roster news, to a client | 0.8, 60 | 1.0, 394 |
| Admit | 5.5, 22 | 88, 247 |
| Confirm | 6.0, 27 | 31, 160 |
| Name recipients | 12, 35 | 105, 350 |
| Seal and certify | 62, 95 | 216, 645 |
| the same for 8 TB, once | 121 | 303 |
| Status | 5.3, 19 | 6.0, 24 |
| the same for 8 TB | 50, 98 | 58, 204 |
| Fetch the key | 8.1, 29 | 9.9, 36 |
| the same for 8 TB | 56, 114 | 58, 170 |
| Progress | 3.3, 14 | 4.4, 17 |
| Complete | 3.0, 9.5 | |
| From the last completion to the release | 67, 178 | |
| Keeper: announce, on a new connection | 2.1, 10 | 2.9, 13 |
| Keeper: publish | 2.9, 13 | 3.3, 8.0 |
| Keeper: lookup | 3.7, 12 | 4.8, 24 |

### Twenty relays with 2,500 deliveries each

```sh
BATON_TEST_LARGE=1 go test ./internal/role/keeper -run ManyRelays -v
```

Twenty real announcers and keepers start at once in one process, on the real timers. No record node
answers, and for 30 s no keeper does. Then one relay gets a new delivery. At load 170 to 350:

| | Measured | Limit |
|---|---|---|
| The new delivery is at its 8 keepers after | 1.9 s | 5 s |
| All 400,000 announcements are, from the start | 42 s | 120 s |
| Requests in flight from one relay | 4 | 4 |
| Requests served | 3,517 | 8,000 |

The test takes 320 CPU seconds, and fails on a machine that can give it only two cores.

### Limits

- With 20,000 open files a process, a record node takes 18,720 connections, so 20,000 relays could not
  be run. A played relay has one connection to each record node. A real one has up to three, of which
  the node closes the idle ones when it runs short.
- A record node on an empty disk sends each relay its whole view: 125 bytes times the square of the
  number of relays, or 50 GB at 20,000. It encodes that only a few times, but it has to send it all.
- Played relays hold no data. So `books` has no audits and no repair, and their roster starts full.

## What verdicts cost a record node

The figures above are from before record nodes judged every delivery. With verdicts, `books` showed 1.7 cores at rest and 756 MB.

**The rig was not at rest.** Only 40 of its 300 deliveries had a keeper and holders that answered. So the nodes rightly took the other 260 for lost, and asked all 2,000 relays about each.
In a profile, making those connections was 52% of the node's time. We had suspected the new delivery with 640 holders.
Played relays now hold every delivery and answer lookups, and the run fails if a node calls a delivery lost.

The product had waste too:

| Change | Its gain by itself |
|---|---|
| A lookup checks one signature for each holder, not one from each of three keepers | 154 ms (135 to 159) became 62 (54 to 90) |
| A record node does not check a claim again that it has found signed under another nonce | 62 ms became 23 (20 to 27) |
| While no trouble is new, only the deliveries in trouble are judged early | With one of 300 lost, 309 verdicts in two minutes in place of up to 3,000 (counted, not timed) |
| The roll call is decoded once for all recipients | One decoding for a crowd in place of 40 (counted) |
| The caller's key is checked once for each connection, not for each request | It was 4% of a record node's profile in `batonlab play tiny` |

The times are medians and ranges of three alternating runs of `go test ./internal/remote/lookup -run - -bench 640 -cpu 1 -benchtime 20x` on a busy machine. They include the keepers' work.

Keepers report only how many deliveries are in trouble, not which. So a node still judges all early when either count rises, or while the keepers count more than it has found. A lying relay can keep that up, for a fifth of the time at most.
Taking the agreeing keepers' word with no signature was ruled out: they could then invent a holder, which a sample of 12 would seldom meet.

**A near keeper cut the far ones off.** A lookup gave the other keepers as long again as the first took, plus 50 ms. With one answer no holder is agreed on, so the node audited all of them in place of twelve.
A record node now waits 2 s more for a second keeper. A test in fake time shows the fault; the gain was not timed by itself. A user's `status` now waits so too.

**The first repair of the rig was not enough.** It showed 25% of a core and 470 MB at rest, but its holders showed no placements, so no copy counted. Only logging each verdict revealed that.
Now each node judges each delivery once in two minutes. These are single runs of `batonlab books --relays 500 --rest 2m` on two busy cores:

| One record node | 10 deliveries | 100 |
|---|---|---|
| At rest | 2.6% of a core | 5.5% |
| Peak memory | 128 MB | 218 MB |
| CPU for all recipients' calls, and for their receipts | 0.8 s, 0.2 s | 3.7 s, 2.1 s |

So a verdict costs about 38 ms, and 300 deliveries add about a tenth of a core to the 10% from before (reasoned). The run with 2,000 relays starved on two cores, and remains to be done.

The smaller run is nearly all one crowd: 40 recipients of 8 TB on 450 holders, who each report progress 19 times. **Five crowds thus cost a record node about 5 CPU-seconds in all**, and 0.2% of a core for their verdicts.

### What was dropped, and what is open

- **A cache of 16,384 verified signatures for the whole process** was written and dropped, since we measured no gain worth its shared state. All checks of signed messages are 12% of the record nodes' profile in `play tiny` and 10% of the relays', and those under a nonce never repeat.
  While that network starts and its users join, the record nodes took 9.4 CPU-seconds (9.1 to 9.9) with the cache and 9.5 (9.4 to 10.1) without, in three runs on a quiet 32-core machine. It was not timed during transfers.
- **The first comparisons with da7122e were of different phases.** One noisy `play tiny` took 39 CPU-seconds in record nodes against 21, and 138 in relays against 92. But its transfers began after 78 s, not 19.
  `network invite` asks every record node for a later epoch, which takes a second at 250 ms, and the lab made its invites one at a time. It now makes them side by side, and transfers began after 21 s against 16.
- **In the minute from the first send**, the five record nodes took 11.3 CPU-seconds against 8.3 at da7122e, and the 20 relays 44.5 against 37.5. That is one run each, with a profiler, on a very busy machine.
  The record nodes' profile grew by 3.0 s. Verdicts, the first suspect, are 0.55 s of that, their dials 0.4, collecting garbage 0.5, and serving calls 0.7. The relays' grew almost evenly, and most in handshakes (0.9 s) and served calls (1.1 s).
  Commit 98c1d4d6 was later measured in the same minute, in three alternate runs on a quiet 32-core machine with no profiler. The record nodes took 13.7, 12.7 and 13.3 s against 12.0, 11.3 and 11.6 at da7122e, which is 15% more.
  The relays took 57.2, 52.8 and 53.8 s against 61.6, 54.0 and 55.8, so they need no more than they did.
- **A starved node made itself more work.** When keepers did not answer within 4 s, it asked the whole roster about the delivery. Among more than 128 relays it now waits 15 s, by when it has asked 24 relays as keepers, and then says `unknown`.
  It still asks the whole roster at each early pass over a lost delivery, until that expires. Those passes take a fifth of the time at most.
