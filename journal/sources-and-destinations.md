# Sources, destinations, and a horizon for the download

A model built and tested this. Times of transfers are from the seeded model of the network, on one seed.

## The problem

Two prototypes, one for buckets and one for a browser, each had to cut its own way into the roles. The recipient called 27 methods of the folder's type, and the sender 14. The browser's prototype wrote a second operation of 172 lines, with its own lease and progress. The buckets' prototype left three traps open:

- A destination with little room can't make its writes wait. The machine stops all pulls once 16 MiB wait to be written, so the piece that would free the room never comes. With healthy relays, a piece came up to 663 pieces ahead of the oldest missing one.
- A piece that is rebuilt while no holder gives its lot's hashes is written before it is proven. A folder hides it until the commit. A bucket would name it at once.
- What has been passed on can't be read back for a rebuild.

## The horizon

A plan says how many bytes the destination can take from the oldest missing piece on. The machine holds the other pieces back, and lets them in by steps of a sixteenth of the horizon. Held-back pieces are not counted in what the scheduler expects. So it treats each window as the end of the download, and judges a slow lot late by that end.

| Option | Verdict |
|---|---|
| Writes wait for room | It can deadlock, as above |
| The destination overflows (the buckets' prototype) | Memory has no bound: 631 pieces waited beside a frozen relay, in the browser's trial with no window |
| The role slides a window, by a `Check` job that never ends (the browser's prototype) | It needs no change in the machine. But a stripe closes, and forgets its hashes, whenever the window is empty. It takes the job that verifies kept bytes, and does nothing for unproven pieces |
| **The machine slides it** | Chosen. The seeded tests reach it |

The horizon comes with the plan, and not with the machine's settings, since a bucket's depends on the listing. A check of kept bytes comes before any fetching, because it may find an older piece missing.

## Proving before writing

A lot's root needs the hashes of all its rows, which can be far more than a horizon. For a destination that names bytes at once, the machine rebuilds each row only for its hash, checks the root, and then rebuilds the rows again to write them. That costs a second pass over the stripe, and only where a lot has no holder at all that gives hashes. The listing is proven before the destination is opened, so no contents are fetched beside it.

Hiding the unproven rows in scratch space would save the pass. It was not built: every destination would need room for a whole stripe, for a rare case.

## What it costs

2 GB in two stripes, 60 relays, 30 ms and 1 Gbit/s. The horizon is 256 pieces. The extra traffic is in brackets, where it is over 1%.

| | No horizon | Horizon | Horizon, and nothing behind it can be read back |
|---|---|---|---|
| Healthy | 16.8 s | 17.0 s | 17.0 s |
| A relay freezes | 16.8 s | 16.9 s | 16.9 s |
| A lot's only holder sends a byte a second | 17.0 s | 17.2 s | 17.5 s |
| A lot's only holder has 0.5 Mbit/s | 16.9 s | 17.2 s | 17.3 s |
| A lot has no holder | 16.8 s | 23.7 s (38%) | 23.9 s (38%) |

The first design let a write say that its piece could not be read back. The last three rows then took 44.3 s (49%), 35.2 s (49%) and 33.7 s (99%), since each rebuild fetched its whole row again. But a piece that waits for an older one is still in the destination's room, and those are just the pieces that a rebuild needs. So every piece now counts as readable, and a read may fail. The failed piece is fetched, and the machine no longer counts on it.

## What the property test found

`TestRandomFaultsEndWithinAnyHorizon` mixes random faults, lost and stalled lots, kept and rotten pieces, and horizons from one piece up. It passed on 8,000 seeds. It fails if the edge is one piece too far, if an unproven piece is written, or if the proof of a lot waits for its stripe to end.

- One seed spun with no time passing, in rebuilds whose reads failed. A kept piece that has failed its check now stops counting as readable at once, and not only when it comes within the horizon.
- Two of 4,000 seeds never ended. Two lots were only on a relay that trickled. When the rebuild of one piece failed, that piece was pulled anew, and so no longer looked stuck. The other piece's rebuild then took it for an input, and failed in turn. The first guess was that the horizon caused this. But 2 of 4,000 seeds with no horizon showed the same, so folders had this bug too. A failed rebuild now leaves its pieces marked as stuck.

Before that last fix, 150 random downloads with no horizon gave the same trace as before, in all 99,012 lines. The fix itself changed no figure of six seeded scenarios with slow, frozen or dying holders, on two seeds each.

## The interfaces

They are in `internal/files/endpoint`, below the roles, so that a bucket can implement them in that layer.

**Destination** has six methods. An `intake` in the recipient plans, verifies what was kept, decrypts, holds the lease, commits, repairs and signs, for any destination. A folder implements the same interface. Consent, comparing, replacing, versions and the ledger of the hidden folder are in a `reception` around the intake.

The buckets' design gave each write a flag that says whether it is proven. That leaves each destination to get the guard right. Now only a folder ever gets unproven bytes.

**Source** has eight methods. A source that is on no disk has an address in place of a path, by which reruns and revocations know it. What the sender remembers of drives is empty for it.

Left for the first user that needs it:

- A version that borrows is refused, except into a folder. Its assembly writes in any order, and needs a scratch file.
- Kept bytes are always read and verified. A bucket will want to vouch for them from its own notes.
- Pieces are checked and decrypted in Go. A browser will want its workers to do that.
- The sender's checks of a scan take a source on disk, so they are refused with any other.
- The recipient still imports `files/dest`, and the home is on disk.

## The splits

`role/sender/encode` took the encoder, the journal of rows and the read-back, 760 lines. They use nothing else of the sender. `files/dest/guard` took the guards against other writers, with their code for each system. The stage now reaches them only through methods.

Two other cuts were judged from the names that each file uses of each other file, and were not made. The upload and the editor share dozens of private names, for votes, bars and heirs. In `files/dest`, the stage, the fingerprints and the update all reach into one another's fields. Moving either would export those names and hide nothing. They need their shared state narrowed first.
