# A list of signed lots beside the key

## The problem

A relay knew what it held only from its folder. Any folder with the right marker passed for its store, so an old copy or a bare mount point made it forget lots in silence. `drain` then said "safe to delete" of a disk with a last copy on it.

Models that tested the operator's steps found [25 ways to that end](bugs/lots-on-their-own-disk.md). Each got a rule: a second marker among the lots, a note of the mount point in two places, and a random token that was renewed within 10 s of any change.
Those rules took 274 lines, caused four bugs of their own, and still let a copy of a running relay pass. They all guessed from the disk's identity what its contents were.

## Options

| Option | Cost | Leaves |
|---|---|---|
| Renew the token for every relay, also on the system disk | three synced writes in 10 s while lots change | a copy made in the last 10 s before a crash; a lot file that was deleted; all the other rules |
| Ask the keepers what the relay used to hold | nothing on disk | keepers forget a holder after ten minutes, and may lie |
| List the signed lots beside the key | one synced append for each batch of signings; 44 bytes a lot | the loss of the key's folder together with a stale store |

The list won, since it compares the contents themselves. It needs no idea of disks or mounts, and works alike on every system.

## How it works

`identity/signed-lots` is a log of pages. A lot is listed after its file is durable and before the relay signs for it. It is struck before its file is removed, on a release or as surplus.
So a power cut can leave a lot that is stored and not listed, which the next start lists, and never the reverse. The same step migrates the store of any earlier release.

Each write adds whole pages, so a torn write can't damage an earlier entry, and the in-memory disk of the tests can cut its power. A signing only ever appends. The periodic probe rewrites the file once it has twice the pages that it needs, and 16 more.
A relay holds at most 131,072 lots, missing ones included, so the list needs 5.8 MB at most.

A listed lot without a file is **missing**. The relay runs and serves the rest, keepers replace the lot as any lost copy, and a drain waits for it. It stays missing until it is stored again, its delivery ends, or `relay restore` gives it up.
While lots are missing, the relay looks for their files every 10 s, and keeps their placements. The first version did neither, so a drive that was away for a moment came back with lots that counted for nothing.

## Choices on the way

- **Run, or refuse to start?** Refusing was the old answer. But one deleted file would then take a whole relay off the network, and an old disk is a fault that a node must come back from.
- **Forget a missing lot once others hold it?** That would clear the warning sooner. It would also need a second audit loop beside the drain's, and the lot may be the last copy by the time of the drain. Deliveries end within days anyway.
- **Sign while the list can't be written?** No: the hole would be back whenever the system disk is full. Such a relay serves what it has and takes no new lots. Before, it went on.
- **A backup has the list**, of its day. Lots that were released since are struck at the first question to the record nodes. Later lots are unknown to it, so `restore --from` also takes the marker off a store in the node's folder if the backup says that the store had a disk of its own.
- **The first list must come from the right disk.** So the token of b613c1b is still checked until the list has been written, and is then deleted.

## What it costs

A relay with a drive on `store/lots` alone used to refuse to start without that drive. It now runs with all its lots missing, and stores new ones beneath the mount point, until the drive comes. Its holders' word is then "I have nothing", so a delivery with no other copy is called lost meanwhile.
The same goes for an earlier store that was left beneath a mount point. Otherwise a drive for the whole store is still known by the one marker, and the manual recommends that layout.

Two rules to keep the refusal were dropped on paper. "No listed lot is there" is also true of an old copy of an empty store. "Take no new lots while some are missing" would keep a network of three relays short for good.
