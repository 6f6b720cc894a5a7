# The cost of a byte

## The problem

4 GiB through six relays took 94 CPU-seconds, 0.63 of the peer's, against a goal of a third. The
[first profile](transport.md) blamed a third of that on "messages", without saying what in them was dear.

Unless stated, figures are CPU-seconds for 2 GiB through 6 relays, on an otherwise idle 32-core EPYC virtual
machine, one for each run. Variants ran in turns from one throwaway build with switches. Runs of the same
build differ by up to 2 s, so smaller gains are not shown to be real. The development machine, at loads up to
400, was no use for this: the same build cost its relays 31 and 37.

## The profile did not add up

The kernel charged the relays 29.3 s, and `perf` had samples for 21.3. My first guess was stalls in the host, during which
the sampling timer would skip. On the development machine, a sample of every core showed no such gaps. Counting context switches there
showed 286,000 in the relays, for 9,000 requests. **194,000 were Go's monitor thread**, which sleeps 20 µs at a
time while any thread runs or waits in a system call. The missing time, divided by the switches, is about 30 µs each in
sender, relays and recipient within a factor of 2.5, so I take it to be the cost of waking an idle virtual core. That is an
inference. On bare metal it should be smaller, and so should the gain below.

Go has no setting for that sleep, but Linux lets a thread's timers end late.

| Slack | Threads a relay | Relays |
|---|---|---|
| 50 µs, the default | 4 | 30.4, 28.0 |
| 300 µs | 4 | 26.3, 26.2 |
| 1 ms | 4 | 25.0, 26.0 |
| 1 ms | 8 | 25.6, 24.6 |

A second session, with the other gains of this page:

| Slack | Threads a relay | Relays | Handoff, s |
|---|---|---|---|
| 500 µs | 8 | 27.7, 24.7, 25.5, 25.2 | 2.3 to 2.6 |
| 500 µs | 4 | 24.2, 22.7 | 2.3 to 2.5 |
| 500 µs | 2 | 22.4, 25.2 | 2.7 to 3.3 |
| 2 ms | 8 | 22.6, 22.1 | 2.2 to 2.4 |
| **2 ms** | **4** | 21.3, 21.1 | 2.5 |

I feared for small machines, as a thread that waits for the disk now keeps its turn for 2 to 4 ms. With the whole
cluster on two cores, 500 MB was handed off in 2.5 to 2.7 s at 2 ms, and in 3.1 to 3.5 s at the default. 1 MB took 0.10
to 0.13 s at any slack. Many small files on a network drive could lose, and were not measured.

Setting the slack of the monitor thread alone needs a privilege. `syscall.AllThreadsSyscall` sets all threads, but refuses in a
program that links cgo, which a plain `go build` does. Hence two files in `cmd/baton`: that call, and a C constructor.

## The rest

| Change | Before | After | |
|---|---|---|---|
| Sender reads into aligned, reused memory | 1.36 to 1.43 in `pread` | 0.29 | kept |
| Clients use 8 threads, not 32 | sender 9.7, 9.0; recipient 5.2, 5.4 | 8.3, 7.7; 4.5, 4.3 | kept |
| Clients use 4 threads | fetch in 1.5 s | 2.1 s | no |
| Read 128 KiB ahead of TLS | relays 27.9, 27.5 | 26.3, 26.2 | kept, though an earlier pair showed nothing: 29.3, 31.4 against 30.1, 29.2 |
| Request bodies in 256 KiB, not 64 | relays 30.1, 29.2 | 29.2, 28.1 | kept, for quick flows only |
| Socket calls that skip Go's scheduler | relays 31.9, 30.4 | 29.3, 31.4 | no: no clear gain, and the race detector can't see through them |
| 1 MiB unsent in a socket, not 128 KiB | relays 29.2, 28.1 | 30.2, 28.7 | no |
| CUBIC, not BBR with its pacing timers | relays 29.2, 28.1 | 28.8, 30.2 | no |
| `zeebo/blake3` | 3.0 GB/s (Xeon 5.6) | 3.3 (Xeon 4.2) | no |
| `klauspost/crc32` | 18.9 GB/s (Xeon 22.0) | 20.9 (21.8) | no |
| TLS session tickets; 8 deliveries of 100 MB on 24 relays, development machine | signatures in handshakes 2.5 of 46 | 1.3, 1.5 | no: 2% does not pay for a second way to prove an identity |

The sender used to read each piece to its place behind the 12-byte nonce. That is a copy to an address 12 bytes past its
source's within a page, which some AMD processors do slowly. The new buffer is also in the cache, and I did not separate the two.

[Direct writes](lot-store.md#direct-again) and reused hashers (18 KB a piece) went in too.

## Memory that a crowd takes

On 270 machines, relays with 1,100 to 1,900 sockets sat at the collector's limit and burned half a core to serve
30 to 50 Mbit/s. Four causes, each fixed in fbba7f4:

- Pools kept idle buffers for good, up to 148 MiB. They now drop those that were unused for 2 to 4 s.
- A connection that had carried a piece kept a 40 KB buffer in `crypto/tls`, which doubles it when a read runs past a record's
  end. Reads now stop at the end of each record. A pair of idle ends went from 132 to 89 KB of heap, beside 28 to 31 KB of stacks.
- Each push held 520 KB of batches however slowly it moved. A slow one now holds 130.
- A fixed limit below the live heap makes the collector run without end. The limit now stays 16 MiB above it.

In the next such run they used 0.04 core for 70 Mbit/s. But 15 of the 105 relays that reported passed 256 MB during the overload, and the worst
reached 283 MB with 1,981 open files. I suspected huge pages. Without them a crowded relay on one machine took no less
(221 MB against 200), so it is live memory. A relay now keeps 256 idle outbound connections, not 512, and closes inbound ones past 320 once they have
been idle for 5 s. By my sums that is up to 40 MB, at the price of more handshakes. On 1,000 machines, under a lighter load, no relay passed 233 MB.

## The disk, not the code

The same build handed off 4 GiB in 5.5 s and in 15.8 s. So I wrote 22.8 GB with a small program, directly, to 32 files. MB in each second:
3246, 3774, 3682, 2835, and then 293 to 578 for fifteen seconds. A handoff of 4 GiB is 14.1 GB, right at that edge. Writing it as relays do
(210 files at a time, 1 MiB a write) took 5.0 and 5.9 s, and as the floor does 4.3 to 4.6 s. That program had no source to write first, which I take
to be why it never met the slow state.

When the disk stalls, the sender takes some holders for laggards and replaces them: slow runs stored 3.34 and 3.50 times the package, not 3.30.

1 MB still takes about 30 ms longer than at 1233a49. It took 60 ms longer before. I did not find the cause.

## What is left

Relays at 500 µs and 8 threads, 22.6 s of samples: AES-GCM 4.0, sockets 4.5, BLAKE3 2.6, copies in Go 1.9, Ed25519 0.8, CRC 0.7.
The other 8 are in parts of at most 0.8: `net/http`, the scheduler, files, allocation, handshakes.

- Go's AES-GCM runs at 4.4 GB/s here, with 128-bit instructions. Wider ones would need a TLS record layer of our own. I would
  not trade the standard library's for a tenth of the CPU.
- A client that writes a request and reads its reply in one goroutine would save perhaps two of the nine wake-ups in a
  request. It would also miss a refusal that comes while the body is still being sent. Not built.
- The sender hashes each byte twice, once for the nonce. Resumed sends and receives depend on that nonce.

## On frames

The new engine fetched 2 GiB in 1.77 s against 1.47 at 3108eda, and 1 MB in 85 ms against 58. As before, variants ran in turns from
throwaway builds with switches, three rounds on an idle machine. Its host has other guests, so differences under a tenth are weak.

### The slower fetch

| Guess | Fetch of 2 GiB, s | |
|---|---|---|
| As found; 3108eda took 1.45, 1.53, 1.54 | 1.73, 2.47, 1.78 | |
| The file is written out of order, so pull row by row | 1.90, 1.81, 1.82 | wrong |
| Short cached reads set off readahead | 1.67, 1.76, 1.86 | wrong |
| Too few pieces may wait for the disk, so allow 64 MB | 1.70, 2.27, 2.03 | wrong |
| The relays' disk, so serve from the cache | 1.90, 1.64, 1.64 | little, which showed that the recipient was the limit |
| Bytes are copied to their piece under the host's lock; 3108eda now took 1.48, 1.40, 1.49 | 1.59, 1.41, 1.60 | **kept** |
| With that, 16 threads | 1.44, 1.36, 1.52 | **kept**, for 0.3 CPU-s |
| With that, give up the thread's turn before each disk call | 1.44, 1.37, 1.59 | no better, and it needs the runtime's private calls |
| With that, 12 threads in a relay | 1.66, 1.56, 1.51 | no, and 2 to 4 CPU-s more |

The copy goes to memory that no cache has, and at first to untouched pages. Now a step only notes it, and the reader copies after
unlocking. Whoever asks for the buffer first finishes the copies, in order, so a machine sees no difference. The threads are the price
of the 2 ms of slack above: a writer keeps its turn that long while it waits for the disk.

1 MB took 73 to 81 ms. One flow to each holder, until a handshake has taken 16 ms, made that 62 to 70. A first collection at 32 MB, not 4, made
it 50 to 57. By reading I also found that a piece of exactly 1 MiB took a second read for its last 28 bytes.

### Fewer passes

All lost or gained too little.

| Design | Result |
|---|---|
| Write and serve lots through the cache (e90852f) | fetch 1.21 to 1.27 s, but handoff 2.8 to 3.4 against 2.3 to 3.1, and 20.5 to 23.4 CPU-s in the relays against 17.9 to 21.0 |
| The same with no early writeback | handoff 2.8 to 3.2 s, 22.9 to 23.8 CPU-s |
| Add each piece to the parity as it is sealed (9f7d6bf) | sender 9.3 to 9.8 CPU-s against 7.1 to 8.4; it ran together with the next |
| Frames of 1 MiB, and 1 MiB unsent in a socket | relays 21.1 to 22.7: no gain |
| No checksum when serving; a relay already hashes and sums a byte once as it takes it | 0.2 of 3.3 CPU-s in a fetch, for which a relay would serve rot unawares |
| Open with AES-CTR alone, since the hash has vouched for the piece | 0.2 of 4.2 CPU-s, for one check less |
| `zeebo/blake3` 0.3.0, now with AVX-512 | 3.4 GB/s against 5.2 |
| `klauspost/crc32` | 24.5 GB/s, as the standard library's |
| Wake a reader only when 12 ms of a frame have come (82278af) | no gain on loopback, at 300 Mbit/s or at 10 Gbit/s |
| Kernel TLS with `sendfile` | not built: the kernels at hand lack it, so it could be neither timed nor tested. It would also skip the checksum |

I know of no well-kept Go library with a wider AES-GCM. So the goals for CPU are missed. These are shares of `perf`'s samples, on a loaded machine:

| Percent | Sender | Recipient | Relay |
|---|---|---|---|
| AES-GCM | 21 | 28 | 16 |
| BLAKE3 | 17 | 13 | 7 |
| Parity, checksums, signatures | 7 | | 7 |
| Sockets, in the kernel | 11 | 11 | 19 |
| Files, in the kernel | 11 | 6 | 8 |
| Copies in Go | 4 | 6 | 9 |
| Page faults | 4 | 11 | 2 |
| The machine's steps | 8 | 5 | 6 |
| Waking threads, allocation and the rest | 17 | 20 | 26 |

The goals need 41 to 43% less. All of the last four rows are 33 to 43%, so no tuning reaches them: it takes a cheaper cipher or fewer
crossings of TLS. The time is that of writing past the cache, and writing through it cost what it gained.

### Is the handoff slower?

Four sets of 2 GiB, each in turns with 3108eda, whose figures come second. The third is the one in [the full figures](#the-figures-in-full).

| Set | Handoff, s | Fetch, s | CPU-s |
|---|---|---|---|
| 223042e, three pairs, always just after 3108eda | 2.85 (2.44-3.00); 2.46 (2.34-2.58) | 1.52 (1.47-1.70); 1.51 (1.46-1.59) | 36 (35-41); 35 (33-37) |
| Five evenly spaced pairs on a slower machine | 4.12 (3.68-4.32); 4.14 (4.07-4.53) | 2.26 (2.20-2.37); 2.23 (2.07-2.49) | 54 (51-59); 54 (52-55) |
| 6c5dbde, five evenly spaced pairs | 7% slower | level | level |
| 9831f8a, seven rounds in changing order | 2.99 (2.54-3.55); 2.84 (2.65-3.04) | 1.57 (1.36-1.85); 1.55 (1.53-1.67) | 37 (33-42); 37 (35-38) |

Beside the first set the peer took 5.91 s (5.73-6.46), 1.50 s (1.30-1.67) and 75 CPU-s, so its fetch was level with ours. In the third it was quicker.
The floor took 2.3 s in all through the cache, and 4.4 past it. Three more pairs followed large writes, and half of those runs met a disk that had
slowed down: at worst 7.1 and 2.9 s for baton, and 8.8 and 3.0 s at 3108eda.

No set proves a slower handoff, but three lean that way, and the last two agree on 0.15 to 0.2 s. I suspected parity that relays build.
It is not that: the sender uploaded 1.10 times the package, so it made the parity itself. The last set had two more builds:

| Build | Handoff, s | Runs of 7 that stored more than three copies and parity need |
|---|---|---|
| 3108eda | 2.84 | 0 |
| 9831f8a | 2.99 | 6, by 22 to 55 MB |
| With no budget for repeats | 2.87 (2.61-3.52) | 5 |
| With a relay's buffers for intake, pulls and serving doubled | 2.79 (2.36-3.43) | 1 |

So some holder falls behind and gets a spare, and with more buffers it rarely does. That this costs the time is a guess, since the times differ by less than
their noise. The buffers stay as they are: doubled, they would let a crowded relay pass 256 MB.

### 10 Gbit/s

The rig's devices now take 64 KB at a time, as network cards do. The scheduler filled the link in the model, with 1,000 to 1,500 connections.
On real sockets that was the trouble: TCP sends a millisecond of a flow at a time, so 260 flows make bursts of 4 KB. One run each, of 8 GiB:

| Flows | Send, share of the link | CPU-s | Receive | CPU-s |
|---|---|---|---|---|
| 260, while the machine waited much for its host | 0.35 | 51 | 0.55 | 32 |
| 80, with readers woken late | 0.69 | 30 | 0.76 | 20 |
| 80 | 0.78 | 29 | 0.84 | 19 |

An undisturbed run with 260, before the rig wrote on several cores, had given 0.34 and 0.43. Now the bound on flows falls as the rate rises, to 102.
In the model a fetch of 20 GB ends 2.2 s late with 85, 1.1 s with 102 and 0.8 s with 128.

What is left: the sender takes 3.3 CPU-s a GB, so 90% would need 3.6 of its four cores. Nothing waits to be sent: it encodes one row at a time, and
only when 70 of its 240 MiB are free. The recipient uses half of its cores, but has 200 MB asked for, which is all that it may. That is twice
what the path holds, so I take half of it to wait behind flows that are new or slow. Windows in proportion to each flow's rate were not tried.

## The disk and the lock

The handoff of 2 GiB took 7% longer than at 3108eda, and the fetch 1.18 times the peer's. This time each run also printed the disk's
counters, and they said more than the profile. Variants ran in turns from throwaway builds, on a machine whose disk and cores change by a
quarter within minutes. So only figures of one row or sentence compare. [The result](earlier-figures.md#with-no-limit-on-the-link) is of 120ec3d.

### The handoff is the disk's

The disk was busy for all but 0.1 to 0.2 s of nearly every handoff, with 50 to 160 requests waiting. So only less work for it helps. Beside
3108eda it had 1,200 more writes, twice the flushes and discards, and up to 250 MB more of reads and writes.

| Design | Result | |
|---|---|---|
| Give up the thread's turn before each disk call | 2.71 to 2.83 s against 2.72 to 2.91, and a third more wake-ups | no |
| 8 threads in a relay | 2.53 to 3.04 s | no |
| 48 MB of fresh pieces, not 16 | 3.00 to 3.44 s: the sender ran ahead, and 2 GB were read back | no |
| 120 MB under way to near relays; buffers outside Go's heap | nothing beyond the noise | no |
| Lots that end together share a sync of their folder | about 1,000 fewer writes | kept |
| Claim no space for a lot's header | 500 discards, not 1,200; claiming none at all gave 740 | kept |
| 48 writes at once, not 16 | 25 MB written for spares that were dropped again, not 95 | kept |
| Holders pull a row from the one that it entered at | about 150 MB read back, not 220 | kept |

The discards were ext4's: an inode holds four extents, and a lot with an unwritten header and two rows under way has five. The spares
came since a relay with more to write got no more of the shared disk than the others, and so fell behind. None of these shows in the time
by itself. Together they made a handoff that was 0.2 s behind 3108eda level with it.

### One warm copy

The fetch read 2 GiB and wrote 2 GiB on a disk that moves 3.2 GB/s. Caching all three copies gave only 1.23 to 1.32 s, with the disk idle for
a third of that. **The recipient's scheduler planned again for each buffer that was freed**, and on a loaded machine its steps held the host's lock for
1.1 s. That is why the cache had seemed to gain so little above. Now it waits until an eighth of what is under way has room.

| Copies written through the cache | Fetch, s | Relays' CPU-s |
|---|---|---|
| None | 1.34 to 1.39 | 21.7 to 23.0 |
| One, which recipients ask first | 0.98 to 1.12 | 22.5 to 23.8 |
| 3108eda | 1.49 to 1.56 | 23.2 to 23.9 |

These allowed 32 MB to wait for the recipient's disk. A kill then loses too much, so it is 16 again, for about 0.1 s. Caching all three cost the handoff 0.2 to 0.3 s.
Holders and recipients find the warm holder from the lot's number and the holders' ids, with no message; 87% of the bytes came from memory. It
helps only a recipient who is near and comes soon. So it stops at 1 GiB of a delivery in each relay, and far recipients choose as before.
Having the sender prefer that holder too saved no reads. On a virtual machine whose memory is untouched the cache is dear, and that was not timed again.

### Waiting without threads

A relay needed four threads since each disk call kept one for 2 to 4 ms. With `io_submit`, completions come through Go's poller and keep none.

| | Relays' CPU-s | Thousands of wake-ups | Handoff, s |
|---|---|---|---|
| 3108eda | 26.3 to 29.4 | 112 to 135 | 3.03 to 3.64 |
| Blocking calls, 4 threads | 28.6 to 30.2 | 113 to 125 | 3.14 to 3.63 |
| `io_submit`, 4 threads | 28.3 to 30.2 | 125 to 135 | 3.21 to 3.57 |
| **`io_submit`, 2 threads** | 25.3 to 26.0 | 87 to 91 | 3.12 to 3.48 |
| `io_submit`, 1 thread | 22.8 to 23.9 | 58 to 61 | 3.61 to 3.88 |

The last two rows also had fewer threads in the users. I had expected the calls themselves to save. They saved nothing, but allow fewer threads, which do.
The price: a relay that declares under 2 Gbit/s uses two cores at most, so a few of them on one fast machine may take a package more slowly than before. Recipients gained no
time by it, and keep their threads.

### 10 Gbit/s again

**The earlier figures for sending were spoilt by the rig.** Their source lay on tmpfs, whose files may change with no sign, so the sender sealed all of it a second time
to compare. One run each, of 8 GiB unless stated:

| | Send, share of the link | CPU-s | Receive |
|---|---|---|---|
| Source on tmpfs | 0.55 | 44 | 0.85 |
| On a disk | 0.74 | 34 | 0.82 |
| With 42 flows, not 102 | 0.85 | 30 | 0.78 |
| With 102 flows, and 350 MB of buffers, not 250 | 0.79 | 33 | 0.96 |
| An ack every 25 ms, not for each read; whole batches from 8 MB/s a flow; the recipient's 350 MB | 0.83 | 31 | 0.99 |
| With 64 flows, and 350 MB in the sender | 0.90 | 28 | 0.97 |
| The sender's memory follows rate and round trip; 12 GiB | 0.76, 0.80 | 38, 37 | 0.28, 0.95 |
| With one copy, no slower relay builds parity; 12 GiB | 0.89 to 0.91 | 46 to 47 | 0.94 to 0.97 |

Each flow holds a piece that has partly come, so memory for one round trip is too little. A builder's link is full, and with one copy the sender has no other holder for its
lots. I take the 0.28 to be tmpfs on untouched memory; the last row had all memory touched first. In that row the source's holes were also not read beforehand, which may be the added CPU.
The sender uses 3.4 of its four cores. Over a whole send of 60 GiB, with its start and its roll call, its bytes fill 0.87 of the link.

### What stays missed

Handoff and fetch take 4.0 s against a goal of 3.6. Of the handoff's 2.9 s, 2.2 are the floor through the cache, about 0.15 pass before and after the disk's work, and the rest is this
disk taking direct writes to 630 files more slowly; the direct floor takes 3.2. Of the fetch's 1.15 s, 0.63 are the floor, about 0.2 its start and end, and 0.3 a queue of 10 requests where the floor has 32.

CPU-seconds a GB. The first row is from benchmarks on one core: AES-GCM 4.3 GB/s with either size of key, BLAKE3 6.2 from the cache and 4.8 from memory. The others are `perf`'s
samples on four crowded cores, before this section's changes, which cut mainly the last two parts.

| | Sender | Recipient | Relay |
|---|---|---|---|
| Ciphers, hashes, checksums and parity, alone on a core | 0.9 | 0.7 | 0.4 |
| The same as sampled, with signatures | 1.42 | 1.08 | 0.66 |
| Sockets and files, in the kernel | 0.61 | 0.43 | 0.50 |
| Page faults and interrupts | 0.48 | 0.54 | 0.22 |
| Copies in Go | 0.19 | 0.16 | 0.16 |
| Waking, scheduling, stacks and collecting | 0.15 | 0.29 | 0.30 |
| Machines, host and TLS's records | 0.33 | 0.52 | 0.30 |
| Today, on an idle machine | 3.2 | 2.0 | 1.5 |
| Goal | 2.0 | 1.2 | 1.0 |

As sampled, the ciphers and the kernel alone reach each goal. Go 1.27 has no wider AES-GCM either. A record layer of our own would save copies that run at 68 GB/s, which is
0.03 s a GB. Checksumming before hashing, to warm the cache, gave 3.6 GB/s against 3.9. `curve25519-voi` verifies a signature in 39 µs against 49, and no quicker with a prepared key.

## Many files, timed again

Commits 1f9fd1f and 3108eda ran `batonlab bench --size 2GiB --files 170000 --relays 6` in turns, on an idle 32-core EPYC virtual machine whose memory was touched first.
Before each run, `cp -r` copied a tree from the same generator. Every delivery passed its check. Runs are in order.

| | Send, s | Receive, s | Sender's CPU, s | Recipient's peak, MB | `cp -r`, s |
|---|---|---|---|---|---|
| 1f9fd1f | 4.39, 4.51, 4.80 | 3.76, 4.12, 4.72 | 15.7, 16.1, 16.9 | 317, 317, 317 | 7.9, 7.8, 9.6 |
| 3108eda | 3.97, 4.50, 4.50 | 4.81, 5.27, 4.53 | 13.9, 14.8, 14.7 | 224, 214, 208 | 7.3, 8.1, 8.0 |

The medians of the sends are level, but 1f9fd1f was slower in two pairs of three, by 7 and 10%, and its sender takes a tenth more CPU. Its last receive was the slower one too.
The receive took 8.1 s at 223042e, in another session. 3108eda is also far under that here, so the fall is not shown to be the code's.

**Two cases were not timed again.** A million files did not fit in the time, so that figure is still of 223042e. A send of 3 GB at `--limit 200Mbit` to 32 relays
followed each run above, and my limit of 220 s for both cut off all six before they reported. The files had taken 90 to 105 s with making, checking and removing them, where I had
allowed about 60, and that send needs over 120. Its last figures are in commit 498074b: a stretch of 1.013 and 1.018, with 1.012 and 1.017 times the package uploaded, against 1.098 and 1.097 at 3108eda.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

An otherwise idle 32-core AMD EPYC virtual machine with one disk, whose memory was touched first. Figures are medians and ranges.
For the first two tables, commits 6c5dbde and 3108eda ran five times in turns, a minute apart. The peer ran after each, and the floor three times at the end.
The other tables are of commit 223042e, three runs each.

The peer is rclone's crypt over SeaweedFS, with three synced copies on six servers. It uses no TLS, signs
nothing and stores no parity. The floor only writes and syncs 3.28 copies and then one.

| 2 GiB | Handoff, s | Fetch, s | Both, s | CPU, s |
|---|---|---|---|---|
| baton | 2.77 (2.54-3.03) | 1.50 (1.48-1.63) | 4.3 (4.0-4.6) | 36 (33-38) |
| baton at 3108eda | 2.59 (2.39-2.77) | 1.53 (1.37-1.59) | 4.1 (3.8-4.4) | 36 (32-38) |
| The peer | 5.92 (5.71-6.08) | 1.28 (1.19-1.74) | 7.3 (6.9-7.6) | 75 (71-77) |
| The floor, through the cache | 2.26 (2.24-2.27) | 0.55 (0.54-0.56) | 2.8 (2.8-2.8) | |
| The floor, past the cache as baton writes | 3.51 (2.62-4.00) | 0.90 (0.80-0.97) | 4.5 (3.4-4.9) | |

Fetch and CPU are level with 3108eda. The handoff is [probably 5 to 7% slower](cpu.md#is-the-handoff-slower), though the ranges overlap.

| Goal | baton | At 3108eda | |
|---|---|---|---|
| Half the peer's time, or within 15% of the floor | 0.59, and 1.5 times the quicker floor | 0.57 | missed |
| A fetch quicker than the peer's | 1.18 | 1.20 | missed |
| A third of the peer's CPU | 0.48 | 0.48 | missed |
| 2.0 CPU-s a GB in the sender | 3.6 (3.2-3.7) | 3.4 | missed |
| 1.2 in the recipient | 2.0 (2.0-2.2) | 2.1 | missed |
| 1.0 for each GB that a relay stores or serves | 1.7 (1.5-1.8) | 1.7 | missed |
| 512 MB in a client, 256 MB in a relay | at most 344 sending, 249 receiving, 147 in a relay | 366, 165, 188 | met |

| Way | Send 1 MB, ms | Receive it | Send 2 GiB, s | Receive it |
|---|---|---|---|---|
| Commands | 82 (70-82) | 57 (55-61) | as above | |
| Commands at 3108eda | 107 (104-114) | 59 (54-62) | | |
| The page, from its request | 84 (84-88) | 53 (53-55) | 3.0 (2.6-3.0) | 1.7 (1.4-1.7) |
| `watch --once`, which also finds the delivery | | 97 (93-108) | | 1.7 (1.6-1.7) |

The goal is 10% over one file of the same bytes, or over `cp -r`. Sending and receiving each meet the second at the median.

| 2 GiB in | Send, s | Receive, s | `cp -r`, s | With its sync |
|---|---|---|---|---|
| 170,000 files | 4.2 (3.5-4.6) | 8.1 (7.9-9.9) | 9.5 (7.9-10.2) | 11.9 (9.7-12.4) |
| A million files | 15.2 (14.3-15.6) | 20.8 (19.1-21.7) | 41 and 50 | 50 and 55 |
| A million at 3108eda, one run | 14.5 | 19.1 | | |

```sh
truncate -s 12G source
taskset -c 4-31 bin/batonlab far --source source --link 10Gbit --rtt 80ms --relays 32 --copies 1 --cores 4 --dir TMPFS_WITH_HUGE_PAGES
```

The runs last 15 to 23 s, since a minute's bytes don't fit in memory. The kernel's work on arriving packets runs on other cores.

| | Share of the link in the median second | Peak MB |
|---|---|---|
| Send | 0.58 (0.54-0.77) | 400 |
| Receive | 0.72 (0.70-0.84) | 389 |
| Either at 3108eda, one run of 4 GiB | 0.54 | 385 |

The goal of 0.9 is missed. Only the best run had its cores to itself; in the others the virtual machine waited for its host.
