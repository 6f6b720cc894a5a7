# Pull or push between holders

## The problem

The sender uploads each piece once, and the lot's other k−1 holders must get it from the first. That is two
thirds of all bytes that relays receive in a handoff. It has to go on when a holder is slow, frozen or lying,
and over round trips of 250 ms.

## Pull only

The first version traded have-lists by long poll and pulled, rarest first. It worked on its first run. But each
piece woke the sender's and two peers' polls, and was copied once more to be served. In the baseline, relays spent
76 to 81 of the job's 107 to 114 CPU-seconds for 4 GiB, and a profile pointed at the cost per message.

## Push, with pulls as the fallback

The first holder now sends the piece on from the buffer that it arrived in. Polls gather rows for 500 ms, unless a
push was skipped. The last pull-only commit is 3f15977, and the first with push 1c19505.

Quiet 32-core machine, 2 GiB to 6 relays, buffered files, three runs in turns:

| | Threads a relay | Handoff, s | Relays' CPU, s |
|---|---|---|---|
| Pull | 32 | 2.63 to 3.70 | 38.0, 40.2, and 75.9 on cold memory |
| Push | 32 | 2.78 to 3.02 | 35.3 to 37.5 |
| Pull | 4 | 2.63 to 2.88 | 31.6 to 33.3 |
| Push | 4 | 2.77 to 2.95 | 30.4 to 30.8 |

With direct files and 32 threads it was 35.8 to 39.1 against 31.8 to 32.9.

The expectation was that polls were a third of the cost. They were not: push saves about 5% and no time.
Limiting the threads saved three times as much, so most of the "cost per message" was the scheduler waking idle
threads. With push, 2 threads cost the same as 4 (30.1 to 32.5 against 30.1 to 32.0) with a slower handoff, 8 cost
32.9 to 34.1, and `GOGC=400` changed nothing.

For a long link, a throwaway build delayed every socket write by 100 ms and every dial by 200 ms. That models round
trips, but neither slow start nor loss. The whole `send`, on the loaded development machine, three runs side by side:

| | 1 MB, s | 256 MiB, s | Bytes received over bytes stored |
|---|---|---|---|
| Pull | 3.42 to 3.63 | 4.99 to 5.53 | 0.994 |
| Push, connections opened at `Hold` | 2.93 to 3.26 | 5.07 to 5.26 | 0.995 |

(Stored bytes include padding, hence under 1.) Push was kept for those two round trips on small packages and the
small gain in CPU. It costs a second path to maintain. Pulls can't go: mends, replacements and skipped pushes need them.

A chain was not built. The sender rotates the first holder, so a fan-out loads uplinks as evenly, and a frozen
holder in the middle of a chain would stop the one behind it.

## What push needed

- **No waiting for one slow peer.** If a full window always held the sender back, one slow holder would set the
  pace of its lots, and the sender would never see it lag and replace it. A piece waits only while all its peers are
  behind, for 100 ms at most.
- **Two gates.** With one budget for all incoming pieces, relays that are full of pieces for each other would all wait.
- **No piece twice.** A push in progress is booked like a pull, so nobody else is asked for that row, and it is given up
  by the same rules when it is late.
- **A bound by number.** The first version bounded pushes by bytes only. Each also holds 512 KiB of the transport's
  buffers, so small pieces could have taken 256 MB. This was found by adding up, not by a failure. With the bound,
  12 sends and fetches at once on 3 relays peaked at 188 MiB.

## The goal that is missed

A relay spends 2.2 CPU-seconds for each GB that it stores or sends; the goal is 1. The last profile (development machine
under load, 1 GiB, 29.6 s in all) had 15.7 s in writing to the page cache, 2.6 in socket calls, 2.6 in copies, 1.6 in
AES-GCM and 1.0 in BLAKE3 and CRC. The first figure is inflated by cold memory (see [lot-store.md](lot-store.md)), but
direct files gave the same total on the quiet machine. Of the copies, 1.95 s is a pushed piece going through
`net/http`'s body reader. An attempt to profile on the quiet machine produced no output.

## Bugs

- **Gaps that nobody mended.** The new holder counted distinct volunteers to see whether a lot was short, while keepers
  also apply the fair share. When a network grew from 8 relays to 32 the share fell, keepers saw gaps, and every mender
  dropped the order as needless, for ever. An end-to-end test found it. The mender now leaves out volunteers over
  their share.
- **A liar could keep a mend waiting.** A peer that listed every row and gave none counted as a supply, so the rebuild
  would not have started until the reservation lapsed. Found by rereading. It now stops counting after 2 s of failures.
- **Mends queued behind slow links.** The queue was bounded by count, which is hours of a slow link. The simulator showed
  it. It is now also bounded by the time that the link needs.
- **A silent caller could block large messages.** Their shared budget was taken for a message's declared length, so a
  stranger who declared 4 MiB and sent nothing held it for a minute. Found in a review of the limits. It is now taken as
  bytes arrive, and relays have a budget apart. Strangers who really send megabytes can still crowd out a sender's.

## Rebuilding in little memory

A row of 64 pieces is 64 MiB, and up to 636 MiB in a geometry that a sender may choose. The code is linear, so the relay
works out each input's weight by rebuilding unit vectors, and adds one checked input at a time to one buffer. The price
is that a row starts again when an input loses its last holder.
