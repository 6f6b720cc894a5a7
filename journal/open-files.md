# A send waits for a file's writer

A model that played a studio's week stalled the copy of a camera card at 3 of 8 MB, and sent the card. The recipient signed for the 3 MB, and nobody was warned. `strace` showed that baton knew: its request for a read lease had failed with `EAGAIN`. It used that only to read the file twice, and both reads fell into the stall.

## The options

| Option | Why, or why not |
|---|---|
| Warn, and send | A send runs for hours unattended. The clip would still be signed for, and the card wiped |
| Refuse at once | A send that follows a copy by a second would fail for nothing |
| Wait until the writer ends | An editor keeps its project open for days |
| Wait until sizes and times have stood still | That is just what a stalled copy looks like |
| Wait a minute for a known writer, and then exit with 5 | Chosen. `--open-files` sends the files as they are |

The minute is for all files together. While it waits, the send asks only about the open files, once a second. Once they are closed it scans again, since a copy goes on with its next file. Empty files count, because a copy that has just begun is empty. A dry run warns, and does not wait. The later scans of a running send wait for nobody: the file was whole at the first, and any change shows anyway.

## Who knows of a writer

- Linux refuses a read lease while a file is open or mapped for writing. Readers and indexers don't count. Only the file's owner and root may ask.
- The first plan was to ask on every file system. The kernel's `nfs4_add_lease` and `cifs_setlease` return the same `EAGAIN` when the server has granted no delegation, so sends from such shares could all have been refused. NFS and SMB are not asked. That comes from reading the kernel's code; no such share was tried.
- Windows refuses a handle that does not share writing. SMB passes that request on, so a file server should decide it for all its clients, at the cost of reopening each file once. No share was tried, and the call has run only under Wine.
- macOS has no such call that Go reaches without cgo, so no writer is known there.

## baton's own output

`nohup baton send . &` writes `nohup.out` into the source. The send failed three times in a row, and advised waiting until nothing writes. The scan now compares each file with its own standard output and standard error, and names that file at once.
Skipping the file would have let the send work. But the same command from a terminal would then include it, count as another source, and cancel the upload.

## What it costs

Dry runs of 200,000 files of one byte, alternating, with a warm cache, `GOMAXPROCS=4` and a busy machine. The program of the second column also has [the other changes to the scan](inherited-patterns.md).

| Wall time in seconds, and mean CPU time | f6dab36 | Now |
|---|---|---|
| ext4 | 1.90, 1.92, 1.88; 4.0 | 1.90, 1.90, 2.05; 4.2 |
| tmpfs | 2.37, 2.48, 1.99; 3.9 | 2.58, 2.11, 2.36; 4.7 |

On ext4 the lease was asked for already, so a file without a writer needs no further call. On other local file systems it adds about 4 µs of CPU for each file.

TestAScanWaitsAMinuteForWriters mixes closed files, readers and stalls at random, in fake time. It fails without the rule. It also caught a first version whose error had lost its class, and would have exited with 1.

## Left as it is

A send that finds its source changed now names the first such path. A folder that has grown cancels its upload, and a file that has grown leaves it for the rerun to cancel. We did not make these one. Cancelling both would throw away an upload whose file is put back, and keeping both holds the sender's quota for up to three days.

## What a tester saw

A model stalled a writer for a few seconds and sent its file, on real processes. The recipient's listing had the whole file with several paths, behind a followed symlink, on tmpfs, in a correction, in the rerun of a killed send, by an upload link, and for an owner who is not root. A copy that ends with a rename, as `rsync` does, was sent under its last name. A program that opened a file after the scan and wrote nothing stopped nothing.

Two clips went cut short, with no warning. One belonged to another user than the sender, so Linux did not tell. The other's writer closed it between chunks, and paused for longer than the send took. No fact shows either.
