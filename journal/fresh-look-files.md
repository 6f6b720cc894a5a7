# A fresh look at the user's side

After the fixes for failing disks, absent drives and reruns, the commands, the page and the code that touches a
user's files were read again, and used carelessly on a small network, by someone who had written none of it.

## Found and fixed

| Fault | Seen | Fix |
|---|---|---|
| `--exclude` with a full path, or with the path that was typed for the source, matched nothing | the file arrived, and the send exited 0 | a pattern that leads through the source also stands for its rest |
| An absent drive was known only to a rerun of the same command | a send to another person handed off the bare mount point; the next delivery was written beneath it, and signed for | the home notes every drive that it uses |
| A failed hook was dropped | the second `watch --once` exited 0 with nothing ingested; `status --wait` did so at once | the event stays, is repeated hourly and at each start, and fails the command |
| An event's age came from the wall clock | one from before a holiday was dropped at its hook's first "try later" | it first gets this run's two minutes of tries |
| Hooks never heard of danger | no event in two minutes, with one copy left | the events `endangered` and `lost` |
| A repeated send took a delivery whose terms had been cut | `--expires 30d` exited 0 for data with 20 s left | it sends anew |
| Resume on the page called a lost delivery safe | no new delivery, with every holder dead | it asks for the verdict first |
| A source that held the home could never be sent | "the source changed", after the whole upload | the home is skipped; it holds the key |
| A short run could miss a failed write | read, not seen | below |

## An empty folder

An empty folder is a valid package, and looks just like a mount point without its drive. Refusing every folder with no
bytes was the first idea, and would break that. So a send is refused on evidence: an earlier transfer found a drive there,
or `/etc/fstab` names the folder. With neither it goes on, and says that it holds no data.

## A forgotten write error

Linux keeps a file's write error in its inode, and may drop the inode of a closed file when memory is short. A later `fsync`
then succeeds. `syncfs` still reports it, but waits for every other program's writes.

| Option | Against it |
|---|---|
| `syncfs` after a run of five minutes, as before | memory is short just when much is unwritten, which is when files are synced one by one |
| Keep every file open | a destination has about 64 handles |
| Sync each file as it is closed | a second sync for each file, in the path of the download |
| Always `syncfs` above 32 files | a small package waits for other programs' gigabytes |
| An inotify watch on each file, and `syncfs` above 4,096 or if a watch fails | chosen: 200 watches took 0.5 ms to add and 0.2 to 18 ms to close, in six runs |

The test checks that the watches are there at the sync. The eviction itself was not played, since that means dropping a whole machine's
caches. Shares, and packages above 4,096 entries on a kernel before 5.8, keep the gap.

## Left as it is

- `add` takes any unique start of an id, though it hands out a key. Scripts may rely on that, and it prints the record that it changed.
- A finished send's note stays. There is one for each distinct command, and it is the evidence that a folder once held data.
- A send that is resumed after one of its recipients was revoked keeps that revocation, and exits 0.
- A record node reads its whole store at the start. A made-up store of a million rows and 1.3 GiB took 0.8 to 3.3 s in three runs,
  on a loaded machine. A store larger than the memory was not tried.

## Looked at in vain

- `proof`, `key backup` and `--mhl` onto a file of the user's; an empty `--out`, `--to` or `--expires`; an `--only` that matches nothing; a term with no unit.
- The page's saved transfers, and a watch's folders and queued events, from the real program of format 1. They resume, and the upgrade test now has them.
- No test data of format 1 has changed since its release.
- The tests that were replaced with those fixes are as strict as the new rules allow. The test of links now also checks the default.
  The new grace had weakened tests that were not touched: an early release, or a rerun that needs released data, no longer showed. They keep nothing again.
