# A recipient signed for bytes that another program had changed
- Rows: A4, A5, K7 (a forgotten write on a share), D4 (read-only files)
- Scripts: small-file-tagger, coarse-times-tagger, share-tagger-while-syncing, open-writer-signed-for, merge-signs-changed-file, two-receives-sign-a-mixture
- Tests: TestAWriteDuringBatonsOwnToASmallFileIsNoticed, TestAFileThatChangesOnceItIsReadBackIsNotCommitted, TestAMergeIsNotCommittedIfAFileChangesAmongItsMoves, TestASecondMergeWaitsUntilTheFirstIsClosed, TestAPartJoinsAnotherThatTookTheNameAtTheLastMoment, TestAReadBackFindsThePiecesWhoseWantedBytesChanged, TestAWriteThatAShareLosesWithNoErrorIsMended, TestAPackageMayBeMovedOnAsSoonAsItHasItsName, TestFilesThatAreTouchedAtEveryReadStillArrive, TestAnIndexersAttributeDoesNotFailAReceiveOfReadOnlyFiles, TestPartsOfAPackageResumeMergeAndLeaveNothingHidden
- State: mended
- Cost: at first one or two more reads of all that was written, as below; [most of that is gone](../guards-and-read-behind.md)

Found by the models that tested the user's files, and the known limits. A tagger wrote to a partial file, or to one that a merge had compared, and the receive exited 0 and signed.

**Cause.** To spare a read, the files' times and an inotify watch were to show any foreign write. They miss one that falls within baton's own, or within
the same tick, or that puts the time back where the change time is not trusted. A merge did not look at all, and two merges did not know of each other.

**Fix.** The write guard and the watch are deleted. The recipient keeps a 64-bit checksum of each piece's wanted bytes as they were verified, which is 8 MB for each terabyte.
The commit finishes the files, takes their fingerprints, waits out the tick, syncs, and reads everything back. A wrong piece is fetched again, and a file that was only touched is read again.
Times now show just that a file is still as it was read, and only on four file systems. Elsewhere, and for what a merge moved or saw touched, the files are read again
under the final name: two right reads show that all were right at once between them. Where a sync may not report a failed write, the read is from the device.
Merges into one folder take turns, by a lock on that folder which lasts until the receipt. A part that finds the name taken at the last moment joins that folder.

Mending opened the finished neighbours of a changed file for writing, which failed if they were read-only. A finished file is now made writable whenever it is opened, and is finished and read again.

| Receive | More is read, on those four | Elsewhere |
|---|---|---|
| into a free name | the package once | twice |
| a merge | the package once, and again each file that is moved by itself | twice |
| all is there already | nothing | once |

Measured with 100 files of 10 MB from four relays on loopback, on a busy 32-core machine. The bytes are the process's `rchar`, which includes the network. The read-back on ext4 came from the cache.

| Receive | da7122e | With this fix |
|---|---|---|
| ext4, a free name, three runs | 1.00 GB; 0.64 to 0.70 s | 2.03 GB; 1.00 to 1.19 s |
| ext4, a merge that lacks a tenth | 3.70 GB | 4.83 GB |
| ext4, all is there | 1.00 GB | 1.03 GB |
| bindfs, a free name, three runs | 1.00 GB; 6.8 to 9.8 s | 3.03 GB; 9.4 to 10.1 s |
| bindfs, that merge | 3.70 GB | 5.73 GB |
| bindfs, all is there | 1.00 GB | 2.03 GB |

**Two slips.** The first version found the package by its name after the rename, so a program that moved it on at once failed the receive. It is now held open.
It also gave up on files whose change time moved during each of three reads, as a job that sets permissions every few minutes would cause. Those now get the read under the final name.

**Rejected.** Sealing the files again, as a resume does: it costs the download's CPU again, and with `--only` needs holders at the end.
A lock file for the name: it stays behind after a kill, and two parts of one delivery could not download side by side. The folder's lock does not reach other machines, but the last read does.
Reading only under the final name: wrong bytes would show there for hours, and could not be mended without `--overwrite`.

**What remains.** A file that is changed and changed back between two reads goes unseen, and so does any change after the last look. No order of steps can close that.
