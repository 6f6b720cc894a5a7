# A relay as one machine

## The problem

A relay was an HTTP server, a swarm with its own goroutines, five gates and a store that signed lots by itself. Nothing could replay it, and
it behaved worst when it was busiest:

- A request that waited a second at a gate was refused, so busy relays were taken for dead. Senders moved up to 3.4 times their package.
- A copy that got nothing for 4 s became a rebuild at the top priority. After a partition these crowded out recipients for minutes.
- A part that came after its piece had been refused opened a new piece, which could never be finished.
- Any sender could call its lots urgent.

Figures below are from `batonlab seeded` unless they say otherwise. `small-overload` has 60 relays of 3 to 30 Mbit/s.

## What the machine owns

It decides all that concerns a lot until the lot is signed for, and who gets the uplink. The store kept its capacity, its order of writes and its
healing, and lost its have-lists and its own commit. Audits, scrubs, releases and the drain stayed in the role: they are calls and disk reads with no schedule to get wrong.

Two checks run inside a step, although they cost a signature each: a grant and a ticket. A piece's bytes are dropped unless the step that gets them
keeps them, so a put right behind its reservation can't wait for a job. A false grant or a second ticket closes the connection, which prices each at a handshake.

Healing could have been a fill that starts with rows. It stayed in the store, whose crash tests cover it, and asks the machine for one piece at a time.

## Pull only, again

[Push](swarm.md) was added to save a poll's round trip. With pushed haves that is gone: a piece shows as coming when its first byte arrives, and the other
holders' wants wait at the relay. From the last first copy to the last third copy takes 0.4 to 0.95 s across three regions.

Sending a piece on before it is whole might halve that. I did not build it. The relay would pass on bytes that it has not checked, so a
sender could make honest relays distrust each other, and the puller would take the sender's pace for the holder's.

## Sharing a full uplink

TCP shares a link by connection, and a relay sees only that its sockets take frames. To share by caller it must hold bytes back, and so must know its rate.
Eight callers with 1 to 64 connections, on 100 Mbit/s, where a fair share is 0.125 (round trips of 2 and 100 ms in the first two rows, and 20 ms more after):

| Rule | Least share | Why it lost |
|---|---|---|
| The declared rate, and 16 turns beyond it in case that is too modest | 0.025 | the free turns keep the link's queue full, and a near flow with few connections starves |
| No free turns for 30 s once a second of them has carried no more | 0.082 | each new trial floods the link: with 400 connections, pings went unanswered for over 2 s |
| The same for 10 minutes | 0.076 | on real processes one slow second on a loaded machine held three relays to their declared gigabit, and a fetch of 10.8 GB took 31 s |
| Later trials on two connections, every 10 s (kept) | over half of a fair share, which the test holds | |

I had thought that a bound on turns bounds what is under way. It does not: an idle socket takes a frame at once, whatever the link does, so 400
sockets take 50 MB. For the same reason a relay can't tell that its link is slower than it declared. It would need round trips under load, which is a second rate model.

Two smaller findings. Turns of 1 MiB on a full link are bursts, so there they shrink to about 6 ms of it. And free turns once moved the clock of the
fair queue, so that a newcomer waited behind all that the two trial connections had been given: one got nothing for 48 s.

With round trips of 2 ms, 30 menders still take 0.6 of the link from one recipient, whose BBR flows shrink at each burst. At 22 ms they take under 0.35.

Handoffs had a sixteenth of a recipient's weight, which is why admitted senders never finished. They now weigh the same, so "urgent" had nothing left to do and is gone.
All mends share one weight, or many menders would outvote a recipient.

On `full-uplinks`, seeds 1001 to 1006, where twenty recipients and four senders ask for four times the uplink, 89.4% of it is useful and the least transfer gets 0.64 of its
fair share. Pacing at 0.92, 0.94 or 0.955 of the link made no difference (90.0, 90.1 and 89.7% on seeds 1 to 3).

## Credit

The first rule watched the other holders' haves, and forgot a lot once the relay had signed for it, which in a small package is before anything has been passed on.
The relay now watches what it has itself handed out. Stopping the credit whenever a piece had waited 3 s cost senders on `small` (p99 of 1.33 against 1.26, two seeds): far flows in slow start
are that slow too. So it applies only on a full uplink. There it buys little: over 200 s of `small-overload`, senders moved 1.108 and 1.086 times what was kept, against 1.117 and 1.104 without it.

## Rebuilding as the last resort

The scheduler tells a holder that is down from one that is slow, so only the first starts the 4 s. A rebuild first asks for every input's hashes, and moves no piece
until enough have come. On the small side of a partition it so fails at no cost. With a third of the relays cut off for 40 s, recipients had a p99 of 1.035 on `third-cut-off` (seeds 1001 to 1006), and of 1.050 on `small-cut` (1001 to 1003).
That leaves 1.33 times the due copies on the disks.

## Overload

`small-overload` has a third of the space as well. [The remedy](overload.md) was in admission and placement. Before that, with a third of the uplink useful:

| Tried on its first 200 or 300 s | Result |
|---|---|
| Pull only 2, 4 or 8 s of the link at once, so that pieces finish sooner | useful 0.28 to 0.30 against 0.305; senders moved 1.20 against 1.13 |
| Order pulls by oldest lot, by least served delivery, or by smallest | mean share 0.42 to 0.44 against 0.43 |
| Refuse mends of the last two stripes of a live sender | 63 copies in place of 260. But a frozen sender held up repair for 30 s, and an end-to-end test caught it. |
| Refuse them only while the sender waits for this very relay (kept) | 115 to 200 copies, by the run |

## Wrong guesses

- I took 5,000 needless mends in a run of `small` for a flaw of the seeded host, whose count ignored shares. It now runs the real count, and they stayed: most are
  ordered by the keepers that reach only half of the network. Each costs a lookup and three audits.
- A reservation lapsed after 30 minutes without a piece, as before. But a relay gets one piece of each row, and at 20 kB/s a row takes an hour, so such a send could never have ended.

## The sender's audit

Two slices of 16 KiB, each with the stripe's roots and the lot's hashes, made 8 MB for 210 holders. The sender has the hashes, so it now gets a chunk of 1 KiB and its path: 1.7 KB.
It could ask for 32 bytes that it noted while encoding, but a resumed send has not encoded them.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### What a relay answers

Pieces move in frames. The rest are calls on the same port.

| Frames | Who may | Does |
|---|---|---|
| `Reserve`, `Roots`, `Forget` | the sender | reserves lots and names their other holders; gives a stripe's roots, which holders also pass on; gives up unsigned lots |
| `Put`, `Data` | the sender | stores a piece that it signed. The piece may come in any ranges and over any of its connections. |
| `Roll` | the sender | returns a signed receipt as soon as none of the named lots is filling, with a proof of 1 KiB for each spot |
| `Want`, `WantHashes`, `Cancel` | the sender, a recipient with a ticket, a relay on the roster | returns a range of a piece, or a lot's hashes |
| `Follow` | the same | sends a lot's state now, and at each change |

| Call | Who may | Does |
|---|---|---|
| `Custody` | as `Want` | returns a freshly signed record, and proofs of up to 8 slices of 16 KiB |
| `Mend` | a relay on the roster | asks the relay to become a holder of lots that are short |
| `Status`, `Drain` | the relay's own key | for the operator |

`Reserve` and `Mend` carry the grant, so the relay needs no record node to accept a lot. Anyone may learn
that a relay has nothing of a delivery. A relay calls a peer at its address on the roster, not at one that
a request names. Only a private network makes an exception, for a relay that has just left the roster.

### Between holders

The sender puts each piece to one of its lot's holders, and the others pull it. Holders follow each other, and a piece shows
as coming once it begins to arrive. So their wants are waiting when it is written, and it leaves from the buffer that it came in.
Pulls use the same scheduler as a recipient, which moves on from a holder that is slow, frozen or gone.

Each account's oldest lot is pulled first. A piece comes from one holder, and is checked against the sender's signature or the
lot's hashes. A holder that gives a false piece or false hashes is ignored for a minute.

### A full uplink

**Turns.** Wants are served in turns of one read, from 64 KiB for a slow reader to 1 MiB for a fast one. While the uplink has room,
every connection gets all that it takes. When turns reach the declared uplink, the relay tries for a second whether the link carries
more. If not, it keeps to that rate, tries again every 10 s on two connections, and shares it by weight:

| Who | Weight |
|---|---|
| A recipient, on any number of connections | 1, and at most 32 for all of one invite's |
| A volunteer's relays that fill new lots | 1 |
| All mends of endangered lots | 1 together |
| All other mends | a quarter together, or a 32nd if they are a wave's |

A relay whose link is slower than it declared can't tell, and then TCP shares it by connection.

**Credit.** A sender may put only as much as its credit, which is its share of the intake. While the uplink is full, the credit is 0 if one of
its pieces has waited 3 s to be passed on. It is then also 0 for an upload that has not begun, if two others are behind in that way.

### Mending

1. The relay reserves the lot and answers. It refuses as busy past the ordering volunteer's share, and for a stripe
   in which a live sender still waits for it: the sender replaces that stripe's holders itself.
2. It looks the holders up and audits them. If k of their copies count, it drops
   the order. If its own would be a stray, any k are enough.
3. It pulls the lot, and waits for a holder that is only busy. It rebuilds the lot from its stripe if no working holder has offered it for
   4 s, or if one that the keeper doubts is too slow. It never does while it hears the sender. A rebuild moves no piece until enough lots have answered, and adds one
   checked input at a time to one buffer. It repeats step 2 four times in each `probe`. It ends when the lot is no longer short, or a holder gives a row.
4. A rebuilt lot that misses its signed root shows that the sender's parity is wrong. Further orders to
   rebuild it get `conflict`.
