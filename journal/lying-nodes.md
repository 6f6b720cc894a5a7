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
sender once its file had the right time. They cost time ([figures](../docs/lab.md#what-a-liar-costs)).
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
