# Frames, and the host that drives a machine

## The problem

The machines of the transfer engine have no socket, clock or goroutine. Something must give them all three at no more cost
than `net/http` had, where [a third of the CPU went to messages](transport.md) and [waking threads](cpu.md), and no peer may
make it hold memory without bound. Frames make that harder than HTTP did: there are more of them, and nothing ends a request.

## Choices

- **One port, told apart in the handshake.** A second port would change every operator's firewall and the roster. The server
  used to leave the handshake to `net/http`; now it shakes hands itself and passes on only the callers that want HTTP. I first
  meant to run a stream inside the connection's first `Read`, which is less code. But `net/http` recovers panics, and a machine
  that has panicked in the middle of a step must not go on.
- **The version is in the first frame, not in the handshake.** A failed ALPN gives "no application protocol", which tells a user
  nothing. Neither end waits for the other's `Hello`, so it costs no round trip.
- **Varints for the frequent frames, CBOR for the rest.** One function for each frame both writes and reads its fields, and
  the reader checks each number against the formats' limits there. So no machine sees row 300, at which a set of rows would
  panic. A test fills every field of every frame by reflection, and fails if a new one is not carried.
- **Whoever has the event steps the machine,** under one lock. A loop with a channel would cost two more wake-ups for each frame.
  Frames are decoded before the lock is taken, and all that one read brought is stepped under one hold of it. A worker that ends a
  job takes the next from its lane without waking another.
- **A read gives the machine all that the kernel gave,** up to 160 KiB. TLS returns one record of 16 KiB at a time, and has no way to
  ask whether another is ready. So the socket below it reports a timeout when its read-ahead is empty, which TLS survives. A connection
  that waits holds one byte of this, not a buffer.
- **One copy more than the least.** Data is decrypted into a turn's buffer, and copied to the piece if the machine keeps it.
  Asking the machine first and decrypting in place would put AES under the lock. All copies together are 11% of the benchmark below.
- **One rule for memory.** Unfinished frames, unread answers, and buffers that were returned but still wait in a queue count
  together, and past 48 MiB the connection that holds most is closed. A limit for each connection would be 2 MiB times 1,024. A
  budget that readers wait for lets a few peers stop every reservation. Closing the oldest lets a flood push out a slow honest peer,
  whose frames are small.
- **No timeout on writes.** Under a rate limit of 1 Mbit/s with 200 connections, an honest batch of 64 KiB takes 100 s. The machines
  already judge who is alive.
- **Small writes still pass a rate limit's queue, but only by 8 KiB for each socket.** With requests that was harmless. With frames, a
  peer that asked for ranges of 500 bytes would have had no limit at all, and put everyone else behind its debt.
- **Posting an event runs no step.** At first the poster stepped the machine if the lock was free. But a relay posts while it holds a lock
  of its own, which a job of that step may take. I saw that by reading, not from a hang.
- **Sleep.** Go's timers stand still while a computer sleeps, so a machine would wait on connections that its peers forgot hours ago.
  Giving it the date instead would fire every timeout at once, and follow each correction of the clock. The host notices that the date has
  moved more than the timers, and closes what it dialled.

## The cost

`go test ./internal/mech/host -run - -bench Pull -cpu 1,4` runs both ends in one process, with four flows. One run each, on a 32-core EPYC
with a load of about 20:

| Range | One core, MB/s | Four cores, MB/s |
|---|---|---|
| 4 KiB | 540 | 800 |
| 64 KiB | 1,580 | 3,360 |
| 256 KiB | 1,900 | 3,390 |

At 256 KiB, AES-GCM takes 42%, system calls 37% and copies 11%. The lock, the encoding and the steps are under 3% together.

## Against the old engines

The machines were tuned on far links, and at first lost badly with no limit. These are 2 GiB through six relays on one machine.
The first two rows are single runs on a loaded machine, the others medians of three to five on an idle one, where 3108eda
hands off in 2.4 to 3.0 s and fetches in 1.4 to 1.5 s. A log of every step of the real machines found each cause.

| Seen | Cause | Change | After |
|---|---|---|---|
| 1 MB handed off in 0.48 s | the roll call began only at a review, and the reviews were paced by a guess at a slow link | it begins in the step that makes it due | 0.09 s |
| handoff 5.5 and 6.2 s | the sender outran the other holders, so pieces left the relay's memory and were read back twice, which kept the holders behind | credit also counts the pieces that are under 250 ms old and not yet passed on | 3.2 and 2.4 s |
| 229 connections, five reads for a piece | a handshake's own work looked like distance | at most four flows to a peer that is near and fast, and ranges up to 1 MiB | relays 30.2 to 25.9 CPU-s |
| fetch 2.1 s, with all 256 MiB lent | a few flows had windows of 30 MB, which queued at one relay while the others idled | 4 MiB for a near flow | 1.66 s |
| seven acknowledgements for a piece | one for each read | one for each frame on a fast flow; frames of 256 KiB to fast readers | no gain that I could tell from the noise |
| fetch 2.7 s | open pieces were cut to 40 MB, so that a kill loses little | three times that with no rate limit, where they wait at the relays and not in sockets | 1.68 s |

Tried with no gain: frames of 1 MiB (fetch 2.06 s either way), two flows (2.11 against 2.06), eight flows of 2 MiB (1.73 against 1.68),
four of 2 MiB (1.72, with 40 MB less), and three times as many pieces waiting for the recipient's disk (1.77 either way).

I expected the host to be the cost, but each of these losses was a rule that is right at 200 ms and wrong at 0.2.

The fetch of 2 GiB still took a fifth longer than it had, and that of 1 MB 27 ms longer. [The causes](cpu.md#on-frames) were in the host after all.

## Lies on a stream

The lab's front stood before a node and handled one HTTP request at a time, and the tests are written in those terms: refuse this piece,
drip that one, count requests. To keep them as they are, the front makes requests out of frames. Each want as its own request would let ranges
of one piece overtake each other, which no relay does, so all open wants of a piece are one request. A test that counts requests
failed three times before the count meant what it used to: a piece is one, however many flows and holders carry its ranges, and a connection is none. A lie that silently stopped working would leave
its test green, so the front logs each hook that a stream meets, and the test looks for that.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

- On Linux, sockets ask for BBR, and take at most 128 KiB that they have not yet sent.
- A rate limit covers all of a program's socket bytes. Writes of up to 2 KiB count against it but don't
  wait, so a full link doesn't look like a dead peer. A connection gets at most 8 KiB ahead in this way.

- Each end starts with a `Hello`, which names its oldest and newest version. Neither waits for the other's, and each keeps
  to its oldest until that comes. With no version in common the error says which end must be upgraded. This is version 2.
- Bytes that are no frame, or a lot, row or range that no delivery can have, get a `Goodbye` with the reason, and end the stream.
- Unfinished frames and unread answers may take 48 MiB in all. Past that, the connection that holds most is closed.
- A relay that is short of connections closes an idle one. A stream is idle once it has
  carried no `Data` and no `Have` for 5 to 10 s.
- A program whose computer has slept closes the streams that it dialled.
