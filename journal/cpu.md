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

1 MB still takes about 30 ms longer than at `baseline`. It took 60 ms longer before. I did not find the cause.

## What is left

Relays at 500 µs and 8 threads, 22.6 s of samples: AES-GCM 4.0, sockets 4.5, BLAKE3 2.6, copies in Go 1.9, Ed25519 0.8, CRC 0.7.
The other 8 are in parts of at most 0.8: `net/http`, the scheduler, files, allocation, handshakes.

- Go's AES-GCM runs at 4.4 GB/s here, with 128-bit instructions. Wider ones would need a TLS record layer of our own. I would
  not trade the standard library's for a tenth of the CPU.
- A client that writes a request and reads its reply in one goroutine would save perhaps two of the nine wake-ups in a
  request. It would also miss a refusal that comes while the body is still being sent. Not built.
- The sender hashes each byte twice, once for the nonce. Resumed sends and receives depend on that nonce.
