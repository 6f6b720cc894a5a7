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

- **Run, or refuse to start?** It runs while any listed lot is there. Otherwise one deleted file would take a whole relay off the network.
- **Forget a missing lot once others hold it?** That would clear the warning sooner. It would also need a second audit loop beside the drain's, and the lot may be the last copy by the time of the drain. Deliveries end within days anyway.
- **Sign while the list can't be written?** No: the hole would be back whenever the system disk is full. Such a relay serves what it has and takes no new lots. Before, it went on.
- **A backup has the list**, of its day. Lots that were released since are struck at the first question to the record nodes. Later lots are unknown to it, so `restore --from` also takes the marker off a store in the node's folder if the backup says that the store had a disk of its own.
- **The first list must come from the right disk.** So the token of b613c1b is still checked until the list has been written, and is then deleted.

## A disk that is not mounted

The first version ran on any folder with the marker. Without its drive on `store/lots`, or on an earlier store beneath a mount point, a relay then stored new lots on the system disk, and said "I have nothing".
A delivery with no other copy read `lost`, where silence gives `unknown`. Release b613c1b had refused to start. A model that had not written the list weighed these ways back, by reading.

| Rule | Catches | Fails on |
|---|---|---|
| The one marker lies in the lots' folder | a bare mount point that was never a store | the usual setup: `init` marks the folder, and the drive is mounted over it later |
| Refuse if any listed lot is missing | every stale folder | one deleted file, and every old disk |
| Note the disk's id beside the list | what b613c1b caught | it brings back the notes, with their moves, backups and full disks |
| Refuse if none of the listed lots is there | a bare mount point, another relay's drive, and any earlier store once its deliveries have ended | a relay with no lots; an earlier store that shares a lot with the real one |
| Refuse while `/etc/fstab` has a drive there that is not mounted | those two as well | drives that something else mounts |

The last two are used together, since neither keeps any state about disks. While the process lives it also remembers its disk, so a drive that goes away is awaited whatever lies beneath it.

"None of the listed lots" alone had a trap. A relay that lacks one file would refuse its next start as soon as its other deliveries had ended, and could then never learn that the last one had ended too. So the list notes which lots the relay has already run without, and those don't count.

## What it costs

An old disk that has none of the relay's lots can't be told from a folder beneath a mount point. It needs `relay restore`, as an empty disk does, and the fault runs take that step. So does a store whose lots were all deleted while the relay was stopped, or whose list comes from a backup that is older than all its lots.

Outside `/etc/fstab`, a relay still starts without its drive if it holds no lots, or if the folder beneath has one of them. In the second case the later lots show as missing, and hold up a drain. Release b613c1b refused both.

## What a send pays

`batonlab bench --size 2GB` ran on a quiet machine, in turns with b613c1b, three times each. The files fit in the cache, so this says nothing of the main job.

| Median (range) | b613c1b | 37c76050 |
|---|---|---|
| Handoff | 2.04 s (1.83 to 2.09) | 2.22 s (2.15 to 2.43) |
| Receive | 1.79 s (1.59 to 2.07) | 1.65 s (1.57 to 1.76) |

The handoff may be 0.2 s slower, though the warm-up pair went the other way (2.52 s against 2.11 s). The list's synced append is the first suspect, and the check of placements the second. Neither was timed by itself.
