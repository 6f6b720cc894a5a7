# Format 2

## The problem

Signed bytes are never rewritten, and the bodies of format 1 are arrays, which can't gain a field. Stamps, private slices, epochs, teams, links and
a filter on holders each need new signed bytes. One format has to leave room for all of them.

## Encoding

| Option | Cost |
|---|---|
| A new version of the envelope | every relay, lot file and invite has two envelopes, for no gain: the body is what changes |
| Every body becomes a map in format 2 | two forms of each body, though most have nothing new to say |
| **An array stays until it has a new field** | Chosen. Two forms for the offer and the two votes; a new body is a map |

Votes settled it. A delivery of format 1 may live into a later epoch, and its votes must then name that epoch. So a vote's form has to follow its
epoch and not its delivery, and the votes that exist are simply those of epoch 0.

A body with an unknown field is refused, because the field may be a restriction. That alone would stop a rolling upgrade: one unknown statement aborted
every merge, and a node among newer peers was not ready after a minute. A merge now leaves such statements out. That is safe, as they need q votes from
nodes that can read them, and those nodes hold back a release. A client still refuses a view that it can't read in full, rather than give a wrong answer.

## A naming for each recipient

A recipient is to read and prove its slice alone, so no statement may list two.

| Option | For | Against |
|---|---|---|
| One voted root over the namings, and a path for each | 5 signatures for any number | a path's length gives away how many there are; a second kind of entry |
| **A voted statement for each** | a slice is a subset of the set, and nothing else is new | 5 signatures for each |

Revocations are split in the same way. Five nodes in one process, on a shared machine:

| | Format 1 | Format 2 |
|---|---|---|
| Proof of 8 TB to 40 recipients, all complete | 198 KB | 277 KB |
| One node's brief view of it | 37 KB | 106 KB |
| Proof or view just after a handoff to 1,000 | about 0.17 MB, by count | 1.2 MB |
| Naming 1,000, with seal and certificate | | 2 round trips, 1.2 s |

The sender reads every naming, at 1.2 KB where it was 0.17. A recipient's [slice](slices.md) is the same size for any number.

Voting for each naming in turn would have parsed all open proposals again for each, half a million times for 1,000. A node votes for a request's statements together.

## What was left as it is

The receipt keeps its array, with a time that must be 0: that gives each recipient exactly one, which is all that was wanted. The times in offers, namings, revocations and
progress stay, as claims to show. [Formats](../docs/design/formats.md#signed-messages) has the keys.
