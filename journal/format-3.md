# Turning on format 3 while some relays are old

## The problem

A relay of f6dab36 would count a copy in a [shared ranking](rank-by-column.md) as a stray, so those rankings need a format that it refuses. Record nodes upgrade first and volunteers late. An old relay must keep and serve what it has, and get nothing that it can't hold or keep.

## The decisions

| Question | Chosen | What lost |
|---|---|---|
| How do old relays stay out? | For a delivery of format 3 they don't exist: `Roster.Taking` gives the roster without them, and windows, keepers, censuses and admission use that | Listing them as draining needs no change elsewhere, but repair would move all their data. Listing them as full leaves them keepers |
| How is a relay known to be old? | By its `User-Agent`, which record nodes need anyway to tell old users. The roster marks the old relays, so the mark costs nothing once all have upgraded | A field in the check-in would have been a second mechanism |
| Where is the switch? | An optional field of an epoch. Members already follow epochs, the root key may be offline, and a node's program must know the field to approve it. It takes effect only once a quorum of record nodes knows the format | A signed message like the list of gateways needs its own store and spreading, and checks no node's version. A figure in the roster would not reach the user of an upload link, who is no member yet |
| And in a new network? | A field of the network's file, which the locator's hash leaves out | With the field in that hash, an old program would drop it, find no network for a link, and never be told why |
| How is an old relay told? | It logs no text from a record node but a refused check-in. So one node lists it and then refuses, after each dial-back. The retry needs no dial-back, and succeeds | If all nodes refused, the relay would report itself unreachable and forget its middle relays' verdict |
| Are offers of format 2 still admitted? | Yes. That takes no code, and a begun send resumes | Refusing them would bound every delivery at once, and stop every old sender |
| Can it be turned off? | No | A signed offer of format 3 that is not yet admitted would be stranded |

Format 3 has no old readers, so a `revoke` now says in a field whether it means a house or only its people. That replaces the [ids of nobody](removal-writes-nothing.md#vacancy-and-wholeteam). A separate statement would have stayed out of the recipient's slice, but needs its own votes and could take effect without its revocation. The field tells a revoked recipient only whether her own house was meant.

## What the test found

`TestFormat3IsTurnedOnInABusyNetwork` runs the real f6dab36, with three of nine relays late, while users send and receive.

- I expected an old user to be stopped only at a new delivery. Her `send` stops too, with the same message, since it reads all her deliveries. Hiding the delivery from her list would have kept her working, and kept her from ever learning of it.
- Found by reading: an old program caches the roster without the marks, with its cursor. After the upgrade it would have asked only for changes, and taken every old relay for a new one. A cache without `Whole` now keeps its relays and loses its cursors.

## A second test

A model that had written none of this upgraded networks of f6dab36 by the changelog, on real processes.

- **A sound version was called lost.** A version of format 3 borrowed from one of format 2, and half of the relays were old. `status` said "endangered", and "LOST" after one relay had stopped, while the lender itself was "safe". The lender's census began from the borrower's, whose roster lacks the old relays. `custody` and `heal` used the same census; record nodes and downloads did not. With the format off, both were "safe". `Census.OfLender` now starts from the whole roster. See `TestAVersionOfFormat3BorrowsFromOldRelays`.
- **Three approvals turned it on beside two old record nodes.** Each send then exited with 4, "not in canonical form", and there is no way back. An approval also proved less than was thought: a node that still runs the old program acts on what the new `record approve` has written. Nodes now state their newest format, and wait for a quorum that knows it. Waiting for all would let one liar block the change. See `TestFormat3WaitsForOldRecordNodes`.
- A restricted send was told only that too few of its volunteers could take it. It now hears how many of their relays are old.
- The draft, the manual and the changelog now say what stops for an old user. That includes `receive` and `revoke` of a version of format 2 whose successor has format 3.

These held:

| Tried | Result |
|---|---|
| One relay, and then all five, go back to f6dab36 while they hold format 3 | Each withdraws those lots and keeps the files. They are not counted, and repair replaces them. After the upgrade they count again, and the download is right |
| One of five record nodes is old during a delivery of format 3 | It is sent and received. After that node's upgrade, the record and its proof are read with another node down |
| Old and new outbound-only relays; upload links that were made before the switch, used by an old and a new program | Each delivery has the right format, and none of format 3 lies on an old relay that was looked at |
| Six ways to revoke a team or a link, in the first or the second version, in formats 2 and 2, 2 and 3, and 3 and 3 | Four dry runs of a third version get the same answers in all three |

As second reader, the model found the changed tests as strict as before. 31 scripts and two tests only gained `--format 2`, which an upgraded network has, and without which their old programs could read nothing. The retries in `TestFormat3IsTurnedOnInABusyNetwork` still need exit 75 each time, and the notice in the end.

## Limits

- A home that an old program made in a new network lacks the field, and keeps making offers of format 2.
- The locator's hash does not cover the field. A lying node that serves the file to an upload link's new home can claim format 3 too early, and that home's offers are then refused until the format is on.
- Programs up to b613c1b refuse an epoch with an optional field, and so drop out when the format is turned on.
