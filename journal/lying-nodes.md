# Lying nodes, and what they found

## The problem

The design says that a relay is trusted for nothing, and that f record nodes may lie. Each package had
tested its own rules against fakes, but no whole network had met a process that lies. No misbehaviour
switch may be compiled into `baton`, and the liars had to be written by someone who wrote none of it.

## How to make a node lie

| Option | Verdict |
|---|---|
| A handler hook in each role's config | Shortest, but it is a test hook in the product. Not built. |
| A lying disk under the relay's store | It covers discarding and rot, and nothing in the protocol. Not built. |
| A second implementation of each role | It would have to follow every protocol change. Built only for the sender, whose lies are in what it signs. |
| A front with the node's key, before the real role | Chosen. Most lies are under 15 lines. |

The role behind a front must see the true caller, and TLS proves callers. So the front reads every key of
the dev cluster, and liars work on one machine only. A front can't stop the role's own outgoing calls
either. It starves them instead: `hoard` strips the peers from the sender's orders, and `idle` swallows the
announcements from which a keeper would learn of a delivery.

## What the lies found

Nothing, at first: every node lie that we had planned passed on its first run, and so did the cheating
sender once its file had the right time. They cost time ([figures](#the-figures-in-full)).
Most bugs came from reading each handler with the question "what of this is kept, and where does it go
next?", and then writing the lie or the test. Each one below was seen to fail before its fix, unless it says otherwise.

### One relay could stop all repair of a delivery

A grant is an offer and its votes. The check ignored votes that don't count, and keepers kept the grant as
it came. The first relay to announce a delivery could append 1 MiB of junk. Every keeper then put that grant
into every order, and orders are limited to 1 MiB. After a holder's death, nothing was mended in 120 s.
An opened grant now has only the votes that count, and the same test mends in about 3 s.

Our first test of this passed on the broken code. A 2 MB send ends in 0.3 s, and we believe that honest
holders announced first. With the upload slowed to 3 s it failed. A lie that is never told passes any test.

### Lists of nulls

CBOR's null is one byte and decodes as a whole struct. A roster reply of 2,097,168 bytes took 285,266,976 of
memory and was accepted, so a lying record node could push every relay past its memory limit. A bounded list
type existed, and had been used where someone thought of it. A test that walks the types of all messages
found 22 places without it; the worst could take 403 MB for an 8 MiB roll call.

We thought of one limit on elements in the decoder instead. Real messages have about one element in ten
bytes, so it would only have divided the growth by a small factor.

### Budgets taken on a peer's word

Relays and record nodes reserved memory for a large request by its declared length, and then waited a
minute for the bytes. One member, or one lying record node, could hold all 128 MiB of a record node with four
requests, and other large requests were refused as busy. Each caller now gets a quarter. Four members
together can still do it; their invites can be withdrawn.

On a relay, any stranger could do the same with one request. This one was found by reading, and fixed by
counting bytes as they arrive.

### A second failure was not recorded

A recipient skipped signing "failed" if the record already said so when the run began. But a rerun that
lasts half a second signs progress, which outdates the failure. The sender then saw "receiving" for good.
It showed once in a run on two overloaded cores; the test now slows the rerun.

## What the crash points found

The journal and the home called package os directly. They now make their changes through five calls, and a
model follows those on a real folder. So the tests run the real `Send` and `Join` against real nodes.

| Bug | Cause | Fix |
|---|---|---|
| A power cut after `join` lost the key, with the invite spent | the key file was synced, and its new folder was not | sync the path before the network hears of the key, also on a rerun |
| A send after a cut never ended | the finished attempt's removal was not synced, so it came back without its hashes, and a changed source passed the comparison with zero rows | sync the removal before the hashes go |
| A send failed with "the source changed" though it had not | a kill between truncating the hashes and syncing them; the rerun saw an empty file and did not sync; a cut brought back the old attempt's rows | each row's checksum covers the delivery's id |
| A cut could lose a long upload's resume state (found by reading) | the work folder was never synced | sync it when it is made |

The last bug hid the two before it. The first version of the send test passed, because most cuts removed the
whole unsynced folder, and starting anew is always right. They showed once the folder survived, the last cut
had 12 seeds, and the stops were aimed at named changes. No run ever mixed two versions: holders check
each lot against its root.

## Fuzzing

Twenty fuzz tests ran for 45 s each, from 6,276 to 1,594,505 inputs, and found nothing. Ten are new: all wire
messages, grants, audit proofs, geometries, roster views, the roster cache, addresses, patterns, secrets and
proxy settings. Byte fuzzers stop at the first signature, which is why `babble` changes one value and signs
again. It caused no panic.

## Left as it is

- A send among lying holders waits 10 or 20 s for a lot that stands still. That is small beside a long
  upload, and a hundred times a short one.
- A holder that passes audits and serves nobody is never replaced. Recipients' complaints are hearsay.
- A record node allows 50,000 connections with 64 KiB each, which is 3 GiB. Nothing limits one address.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

Seconds in `go test ./internal/e2e/lie -v`: 2 MB over loopback at `--time-scale 60`, the range of two runs.
The machine was a 32-core Xeon shared with other work, at a load above 100.

| Lie | Send | Receive | Repair |
|---|---|---|---|
| none | 0.2-0.5 | 0.1-0.4 | 3.1-3.6, after a death |
| `discard` | 0.1-0.3 | 0.1-0.4 | 10.2-11.2 |
| `garble` | 10.4-10.5 | 0.1-0.7 | 8.2-8.6 |
| `trickle` | 5.0-16.7 | 0.3-0.4 | 20.2-21.2 |
| `hoard` | 20.6-20.7 | 0.1-0.3 | 9.2-10.7 |
| `boast` | 10.5-10.7 | 0.1-0.4 | 9.7-10.7 |
| `replay` | 0.4-20.3 | 0.1-0.3 | 2.7 |
| `deny` | 0.4-20.5 | 0.1-0.4 | none |
| `babble`, as a holder | 0.5-0.6 | 0.1-0.3 | none |
| `idle`, `mislead` | 0.3-0.7 | 0.1-0.3 | 9.2-12.7, after a death |
| any of a record node's | 0.3-0.8 | 0.1-0.4 | 3.1-3.6, after a death |

A send pays 10 s each time that a piece which only a liar has makes a lot stand still. Repair waits for the
next audit, which is 10 minutes at the real time scale, and for the turn of each lying keeper.

The cost to a send is about the same for larger packages. With 2 liars among 8 relays, one run each:

| Package | none | `boast` | `hoard` | `trickle` |
|---|---|---|---|---|
| 100 MB | 1.2 | 14.4 | 25.2 | 8.4 |
| 1 GB | 8.8 | 24.4 | | |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### The front

A lying node is the real role on a hidden port, behind a front that holds the node's key and answers at its
address. The front calls the role with each caller's own key, which it reads from the cluster's folder. So
a liar needs all of its cluster on one machine. Its folder stays that of an honest node, and its own
command makes it honest again. The tests don't count a lying holder's files as copies.

Lies and end-to-end tests reach the wire only through `internal/lab/front`; `cmd/baton/layers_test.go` enforces that.

| To | Use |
|---|---|
| speak with a member's key | `front.Actor`: `Reserve`, `Order`, `PutPiece`, `Probe`; `front.Ask` for calls to keepers and record nodes |
| lie as a node | `front.Front`: `OnPieceServed`, `OnProbe`, `OnOrder`, `BeforeReservation`; `front.Handle` for other calls |
| tap, delay or spoil all traffic | `clustertest.FrontEveryNode`, which gives each request as a `front.Exchange` |

On a stream of frames, the opening is one request, and so is each frame that asks for something; all open wants of one piece are
one. `Exchange.Continues` marks those that ask for nothing new. The hooks see a sender's roll call as a probe. A lying node logs each hook when a stream first meets it, and the tests check that one did.

### The lies

| Of | Lie | What it does |
|---|---|---|
| a holder | `discard` | signs fresh receipts, and has no piece and no proof |
| | `garble` | flips a bit in every piece and audited slice |
| | `trickle` | gives pieces and audits at 1,000 bytes a second |
| | `hoard` | takes pieces, offers them in its have-lists, and passes none on |
| | `gulp` | acknowledges pieces, and keeps none |
| | `boast` | says that it has signed before any piece arrives |
| | `replay` | has no piece, and answers every roll call with one old receipt |
| | `deny` | passes every audit, and is always too busy to give a piece |
| | `nibble` | the same, but serves the kilobyte with which an audit ends |
| | `strand`, `meddle` | as a middle relay, passes nothing on; or passes handshakes and small calls, and stalls or garbles the rest |
| | `feign` | takes every order, carries none out, and says for ever that it is fetching the first stripe |
| a builder | `shirk` | takes orders to build parity, and does nothing |
| | `spoil` | flips a bit in the parity that it builds |
| a keeper | `idle` | takes every record, knows no holder, orders no repair |
| | `antique` | the same, and refuses the record nodes' questions as an old relay does |
| | `mislead` | orders needless copies; answers with old and forged records, idle menders or a forged release |
| | `pad` | gives the other keepers a valid grant, padded with 1 MiB of junk |
| a record node | `stale` | signs for writes that it drops; shows records as before the seal, and a frozen roster |
| | `withhold` | denies every record, attachment, member and relay; refuses every vote |
| | `two-faced` | votes for anything; gives half of its callers old records, false attachments, and made-up or moved relays |
| any node | `babble` | changes one value in half of its replies and an eighth of its frames, signing anew where it can; feeds its own role changed requests |
| a sender | `parity`, `parity-list` | computes parity from other contents, or from another file name |
| | `key` | wraps another key for the last recipient |
| | `dots`, `root`, `via-link`, `twins`, `setuid`, `sizes` | lists a path that leaves the folder, a special mode, or false sizes |
| a recipient | `forge` | signs as another recipient, the sender or a record node, and asks for another's key |

These commands use a member's keys to take what others need. `internal/e2e/strangers` asserts what must hold against them.

| `batonlab lie` | What it does |
|---|---|
| `squat` | has offers admitted, reserves all their lots on every relay, each second, and uploads nothing |
| `nag DELIVERY --dir RELAY` | orders a rebuild of every lot from every other relay, as endangered, each second |
| `offer` | puts offers on record and uploads nothing: many tiny ones with `--offers`, all listing with `--listing`, or with saved votes with `--bank` |
| `bloat VICTIM` | puts a seal of 16,000 tiny lots and the victim's name on record, and cancels |
| `overstate --dir RELAY` | reports 70 TB in use and a huge backlog, each second |
| `grab DELIVERY --dir RELAY` | gives a stopped relay lots that nobody placed on it, which it announces at its start |

### What must hold

Each node's lie starts after one delivery's handoff and before another's upload.

| With | The tests assert |
|---|---|
| 2 lying holders of 5, k = 3 | Both deliveries arrive exactly. Repair gives every lot of the first 3 copies on honest disks. The second has them at its handoff. |
| the 3 highest of 6 keepers lying | Both arrive, and are mended when a holder dies. Not every lot gets needless copies. |
| 1 lying record node of 5, or 2 of 7 | No read, through any node, is older than a finished write. The roster follows a relay's death. Nothing is released early, and the release comes. |
| a cheating sender | The recipient exits with 4, puts nothing under a final name or outside its folder, and records the failure. No two recipients complete with different packages. |
| a forging recipient, and one record node on its side | No honest node takes any of 16 forgeries, and the victim still receives. |

A holder that passes its audits is counted as a copy, so `deny` and `babble` are not replaced: they are among
the k-1 holders that may be lost. The roll call audits two lots of each holder, so one that discards only
some lots can also pass it.

Every call has a size limit, in `internal/core/wire`, and so has every frame. A list in a message is a `codec.List`, which refuses
to take more than 8 times its bytes; a test walks every message's type and fails on a slice that could take more.

`internal/lab/powercut` follows the changes to a real folder, stops the program at the nth, and rewrites the
folder with what was synced and a seeded part of the rest, torn writes included. `internal/e2e/crash` uses it
against a real cluster.

| Command | Stopped | Afterwards |
|---|---|---|
| `join` | killed at every change, and then cut at every change of its rerun | the same invite still works, and a finished join survives a cut |
| `contact add` | cut at every change | the old contacts or the new |
| `send` | cut at every change; the same with a new source of equal size and time; killed at every change of starting anew, then cut | the next run hands off, and the recipient gets the present source |
