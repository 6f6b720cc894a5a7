# Bookkeeping at scale: what broke at 500, 2,000 and 18,000 relays

The current figures are in `docs/bookkeeping.md`. Unless said, those here are from single runs on a 32-core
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
