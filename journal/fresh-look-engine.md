# A fresh look at the transfer engine

The data path was new, and the faults of the old one were of two kinds that had outlived much testing:
wrong or lost data, and one peer that spoils everyone's work. So someone who had written none of the
engine read it for those kinds, and then had modelled peers say arbitrary frames to each machine.

## Found

| Fault | How it showed | Cure |
|---|---|---|
| A holder that sends data which nobody asked for kept its flows for good, and its bytes counted against the budget for racing late work. | One of 8 relays made a 100 MB download at 20 Mbit/s end 28 s late, with 30% waste. | Such a flow is closed, and its peer rests as after a stall. Waste is under 5%. |
| A stranger's `Follow` or `Reserve` was refused lot by lot, outside the fair sharing of the uplink. | 111 kB of `Follow` drew 18.4 MB, and 765 kB of `Reserve` drew 8.9 MB. | A refusal of the whole frame comes once. For a `Reserve` it ends the connection. |
| A relay keeps a grant only while it has a lot, but a sender showed it once on each connection. | Of three relays, one refused for 5 s. The sender then repeated its `Reserve` in vain each second, and got on only after 31 s. | The same hang-up, since a new connection begins with the grant. |
| Any holder could refuse the hashes of an input that a mender has on its own disk. | The rebuild failed, with enough inputs at hand. | Only the disk answers for those. |
| Frames that were parked behind one that ended their connection were still served. | Their buffers stayed lent for ever: 512 kB each time. | A closed connection gets nothing. |
| A sender's unchecked roots could take 256 kB for each of thousands of filling lots. | A test that such roots are not kept. | They may be little longer than true ones. |

Reading found all six. The arbitrary frames ran into only the parked ones, in 4 of 60 seeds. They look for
crashes, hangs and leaks, and a fault that merely costs too much needs a test that counts.

## Arbitrary frames

`lab/lies/babble` makes frames whose fields mostly repeat what was just said, with one of them changed.
Wholly random fields would seldom pass the first lookup. It is used in three tests:

- a relay that fills, serves and mends hears it from a sender, a recipient, a stranger and a fellow holder (120 seeds);
- a recipient hears it from two holders (150 seeds);
- whole deliveries pass two such relays of eight, with all promises of the seeded host checked (200 seeds).

None showed a panic, a hang, a buffer returned twice or a wrong piece. Two alarms were the test's own: its
stand-ins took hashes of any length, and anyone's ticket.

## Sound relays that are taken for down at 2 Mbit/s

The scheduler's test allowed three, but its seed gives none, and so it now allows none. The allowance did
cover something real. A 330 MB package opens with a flow for each 3 MB before the link's rate is known, which came
to 155 to 187 connections. In 2 of 24 runs (12 seeds each way, the first 90 s) one sound relay was taken for down,
after 21 and 24 s. Such a relay is dialled again, so by the code this costs time or a spare holder, and no signed lot. The opening was
left as it is, since fast links need it.

## Looked at in vain

- **"Safe".** A copy counts only with a checked receipt under the run's nonce, at most 10 s old, from a relay
  that has passed a spot check. A `Have` or an `Ack` alone never does.
- **A relay's signature.** Each piece is checked before its write, and the lot against its root before the sync. A failed
  write or sync drops the lot. A write that outlives its fill meets the same checks.
- **A recipient's bytes.** Only a rebuilt piece is written without its hash, and the commit waits for its lot's root.
- **Signed lots.** `Forget`, eviction, lapse and drain touch only fills, and a peer's word of a release is checked first.
- **Indexes and lengths.** The decoder bounds them by the formats, and the machines by the delivery.

Not read: the store's reading and healing, and the transport below the host.

A sender's recipients share its account, so one of them could use up the requests of the others on a relay. One key now has at most
a sixteenth of them (`TestOneRecipientCannotUseUpTheRequestsOfTheOthers`).

## Known and left

These come from reading, and have no test.

- A dialled holder can still fill a reader's link with frames other than data, such as hashes that nobody asked for.
- When a host holds too much for its peers it closes the heaviest connection. Many light ones can so have an honest one closed.
