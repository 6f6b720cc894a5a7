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

## Lies on a stream

The lab's front stood before a node and handled one HTTP request at a time, and the tests are written in those terms: refuse this piece,
drip that one, count requests. To keep them as they are, the front makes requests out of frames. Each want as its own request would let ranges
of one piece overtake each other, which no relay does, so all open wants of a piece are one request. A lie that silently stopped working would leave
its test green, so the front logs each hook that a stream meets, and the test looks for that.
