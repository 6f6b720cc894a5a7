# Listing the harmless errors

## The problem

A relay withdrew a lot only for `EIO`. A review made one sector unreadable under a loop device with direct I/O, and the kernel
passed on `ENODATA`, as it does for a real medium error. The lot stayed signed for through two scrubs, and `status` said "safe".
The tests had missed it because their bad disk failed only writes, and only with `EIO`.

Going through every place where the store or the relay looks at an error found six more of the kind:

| Where | An error was taken for |
|---|---|
| a lot's header, read for the relay's record | "this lot is not held": a shortage of descriptors gave a signed record without it |
| an announcement | "nothing is held", for good. Once the keepers restarted, nobody repaired the delivery |
| a partial file at a start | "it has no header", so it was deleted, though it may have been a signed lot whose rename was lost |
| `fallocate` | success, unless it was `ENOSPC`. A quota gives `EDQUOT` |
| the free space | the last figure |
| the scrub | "done with this lot" |

## Options for reads

1. Add `ENODATA`, `EILSEQ` and `EREMOTEIO`. That mends the case that was seen. But btrfs gives `EBADMSG` or `EUCLEAN`, a share `ESTALE`, and Windows none of them.
2. List what is harmless: no descriptors, no memory, an interruption, and on Windows a file that a scanner holds. Distrust the rest.

The second was chosen. A wrong guess now costs little, since a withdrawn lot keeps its file, and healing signs for it again
with no traffic once it can be read. A harmless error makes the record fail as a whole, and its caller tries again.

A file that the relay may not open (`EACCES`) is withdrawn too: it can't be served. For a user's files that is left an error,
because fetching the bytes again would not mend it.

## A quota

A relay at a quota of 31 MB offered 5 GB after 27 failed writes. Its probe wrote one page, which always fitted, and `statfs` does not show a user's quota.

| Option | Why not |
|---|---|
| Ask with `quotactl` | It knows nothing of ZFS or NFS, or of a limit on a file's size |
| Probe with a lot's size | Failed lots are dropped, which frees just that room, so the probe passes and the relay offers everything again |
| Probe by claiming all that is offered | It takes terabytes for a moment, beside lots that are filling, and can't be done without `fallocate` |

Chosen: the store remembers how many bytes it had when the disk was full. It offers no room beyond that, and once it is within 600 MiB of that point a probe must
write past it. Any other failure stands until a probe has written and synced as much as the lot that failed. Probes write random bytes, since ZFS stores no zeros.
A restart forgets the point, and the next failed write finds it again.

## Calls that outlived the relay

One test failed once in 15 runs, because `traffic.json` changed after `Run` had returned. A call between relays that its caller gives up goes on for ten
seconds to spare a handshake, and its bytes were still metered. Closing the client now ends such calls, a server waits for its handlers, and the meter writes nothing after its last settlement.

Closing every connection in `Client.Close` was rejected: three callers use it to drop idle connections from a client that they keep using.
Each stop in the relay's tests now looks for goroutines that carry that run's profiler label, which works beside parallel tests where a count of goroutines would not.

## The units' filter

`@system-service` lacks `mincore`, so a packaged record node was killed at its second start. Rather than add one test, every end-to-end node now runs under a filter built
from the unit files and `systemd-analyze syscall-filter`. The test program installs it in an `init`, and then executes the node: only there does it run on the main thread,
which alone keeps the signal for its parent's death. The units' other restrictions, on folders, address families and capabilities, are not imitated.
