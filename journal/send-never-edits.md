# A send never edits, and a revocation holds for its paths

This replaces the three-way comparison of [reruns-and-edits](reruns-and-edits.md). That page's rules for the word "safe" still hold.

## The problem

At commit b613c1b a rerun guessed what the user meant, and each wrong guess had been given another rule. It merged the command, the last
command and the record. It remembered 64 earlier deliveries for each journal, chained journals beside each other, and judged by size
whether a package was "the same". About 59 scripts each showed one way in which that had gone wrong.

It was still wrong. Revoke Carol, change a file and send again: at the same size the send refused, and with one byte more she got the files.
A send of the same folder to her alone, or of a file inside it, was never checked at all.

## The two rules

1. A send that would make a new delivery is refused if it names someone who is revoked from an earlier delivery of overlapping paths. `--again` overrides that.
2. A rerun is compared with the first request. If they are the same, it resumes or reports. Otherwise it is refused. It cancels only its own unfinished upload of files that have changed.

| Option for revocations | Verdict |
|---|---|
| Compare the files, more cleverly | Rejected. Every threshold has an input one step beyond it, and most of the scripts were such inputs |
| `revoke` blocks that id in the whole home | Rejected. A house that is taken off one job is still a client for the others. It also needs a new command to lift the block |
| Go by paths | Chosen. The user can predict it, and it needs no look at the contents |

A drive that came back under another mount point, with one more file, got past the first rule. So paths are also compared from the top of their drives.
That refuses the same path on another drive too, as one mount point for both always did. A whole drive overlaps every path, and would refuse every later send, so it counts only where the two sends share a file's name and date.

| Option for other terms | Verdict |
|---|---|
| Apply them, as before | Rejected. A run can't tell a new wish from an old script, and an interrupted edit needed a history of each term |
| Make a new delivery | Rejected. One mistyped flag would upload 6 TB again |
| Refuse, and name the first values and the command that changes them | Chosen |

## One journal for each delivery

A journal used to belong to a command, and each new delivery overwrote the last. Most of the lost revocations came from that.
Now each delivery has its own journal of about 1 kB, with its paths, and nothing deletes it once its offer is on record.
Both rules are then a filter over one list. The revocations themselves are read from the record, so one made on the page or from another computer counts too.

The sender's package lost 1,610 lines and gained about 1,100. The decision is `rerun.go` and `revoked.go`.

A folder that is sent every day would cost one query for each earlier day. A released record is final, so its revocations are noted beside the journal after one read.

## Choices inside the rules

- **`--again` overrides one send.** Before, it also overruled the revocation for later sends, and several scripts were about when that should lapse again.
  The price is that a person who is revoked from an ended delivery needs `--again` on each later send of those paths.
- **`--again` does not cover a revocation that came after it.** The page and Go callers repeat their options with `Resume`, and a run starts anew by itself if
  its upload was dropped. In both cases a revocation in that very delivery still refuses.
- **Another `--exclude` cancels nothing.** The files have not changed, so the earlier upload stays, and the warning names `baton cancel`.
  Patterns are not compared as text: if they take the same files, the upload resumes.
- **A split vote to release an abandoned upload** made the send cancel it. Now the send starts a new delivery and names `baton cancel`.
- **A delivery that everyone has signed for is over**, as the manual already said. The same command makes a new one.

## Journals of earlier releases

My first plan was to rename them all at the first start. That can't be done: their names are hashes of the command, and they hold no paths.
So the first send whose command gives that hash migrates the journal, and writes its paths. Until then a journal counts for revocations if its package's name
is that of something in the source, or of a folder above it. That can refuse a send of an unrelated folder with the same name, which `--again` cures.
Recovering the paths exactly, by hashing candidates, would have missed every send that had been typed through a symbolic link.

The name alone was not enough. With the real b613c1b, a revoked person still got the files of a send of several paths, of one through a link of another name, and of one with `--follow-links`.
The home keeps each delivery's listing, so such a delivery now also counts if the source has one of its files with the same name and time, or if a path of the command has the name of something at its top.
Matching any name at all was rejected, since every project has an `audio` folder. The listing is read only for a delivery that has revoked someone whom the command names.

## What a second model's test found

| Fault | Mend |
|---|---|
| A refusal for other terms advised `--again` and named no revoked person. On the page, "Make a second delivery" gave her the files | The refusal names her, `--again` warns, and that button overrides no revocation |
| After a change of the files, the page made the new delivery equal to the edited one. That undid a revocation, an addition and a term that were given during the new upload | It carries over only what the form changed, and only where the user has changed nothing since |
| The page cancelled the old upload, and the new send was then refused | `CheckSend` runs first. Cancelling after the new offer was rejected: both uploads would have to fit the quota |
| Linux compared paths by their exact letters, though shares and exFAT drives don't | Case is ignored on every system |

A third model reproduced three more. Each had a test that failed first.

| Fault | Mend |
|---|---|
| The page warned that a new upload was not for someone, and added that person after the handoff. It added all who were on the old record, however they got there | The row remembers whom its form added. Only they are carried over, and the warning names only the others. Carrying nobody over was simpler, but a person who was ticked a moment ago would get nothing |
| `--dry-run` listed a revoked person and exited 0 | It goes through the send's own decision, without reading files or writing journals. Refusing whenever a revoked person is named was rejected: a rerun that resumes is not refused, and is for the people on its record |
| A journal from before b613c1b has no note of `--exclude`. That was read as "the same patterns", so other patterns cancelled the upload | Such an upload is never cancelled for another list of files, and the warning names `baton cancel` |

## What is not covered

- Files that are moved, copied, hard-linked or mounted at another path, and a send from another home.
- An earlier release's send of several paths or through a link, if every file has changed since and none of the names above matches.
  What the home has kept is then the same as for an unrelated folder with the same layout. Counting every such revocation for every path would close the gap,
  but would refuse that person on all other jobs for good, which is the option that was rejected above. The changelog gives the upgrade step.
- A dry run reads no file. If bytes have changed behind the same sizes and times, it takes the send for a rerun.

## How it was checked

Before they were deleted, 36 of the 39 scripts that went with the old rules were run against the new code. 28 gave the right result as they were. Seven could not set up,
since they need a send that edits, or one that gives the files to a revoked person. One wanted `--again` to last.
The cases that remain are tables in `internal/e2e/sending`, and the model in `internal/e2e/whohas` follows the new rules.

One wrong guess: I expected only tests of reruns to notice the second rule. Two tests of slow shares had rerun a send without its `--keep` by accident, and were refused.
That is the slip that users will make, so the message quotes the first values.
