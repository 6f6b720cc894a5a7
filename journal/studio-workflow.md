# A studio's workflow: lists, watching, hooks, hash lists and keys

Sending and receiving worked. A house that comes from a commercial tool also addresses crews, ingests
unattended, hands hash lists to its archive, and can't afford to lose a key. All times here were taken
at a load average of 300 to 500 on 32 cores, so CPU time says more than wall time.

## Recipient lists

The harm to avoid is a person who is silently left out. So the rule is: below the header, every line
either names someone or is an error with its number. The lenient rule that I first thought of, "take
the ids and skip other lines", drops `Bob,` with an empty cell, and a mistyped contact on line 1.

Bytes become text in one call (`unicode.BOMOverride`). `charset.NewReader` would also guess
Windows-1252, but it judges by the first 1,024 bytes, so a UTF-8 name further down would be misread
with no error. Ids are ASCII and work in any such encoding; a name that is not UTF-8 is refused.

I ran a generator of saved-file variants on a CSV and a text list:

| Command | Variants | As expected | The rest |
|---|---|---|---|
| `contact import`, CSV | 46 | 28 | 13 changed a name on purpose, 4 rejected, 1 silently different |
| `group add --file`, CSV | 46 | 42 | the same 4 rejected |
| `group add --file`, text | 11 | 10 | the empty file rejected |

The silent one was a decomposed "ü": it made a contact that a keyboard could not name. Names are now
composed wherever they enter. A code fence from a chat is now skipped, and colour codes in a name are
refused. NUL bytes, an empty file and a lone header stay errors. Reading the variants also showed me
that `#1,Bob,id…` would have been a comment, and Bob dropped.

Groups hold contacts' names, not ids. With ids, removing a contact who has left would keep sending
to them.

## The watch

- One folder for each delivery. Receiving straight into `DIR` fails the second time that a client
  sends "Dailies", and lets a sender choose names there.
- No queue of its own: the record says what is waiting. The only state is which events were posted.
  That closes the gap between the receipt and the event: complete, with `arrived` posted, the folder
  there and no `received`, means "check it in place and tell".
- One fetch at a time, since each may hold 200 MiB of buffers. A stall gives way after 2 minutes. The
  cost is that a small delivery waits behind a huge one that is making progress.
- Hooks get a queue each, on disk. A command has no arguments at all, because any template for them
  invites a shell line with a title in it. A failed command is not repeated, as it may have done half
  its work; exit code 75 asks for it.

300 one-line deliveries took `watch --once` 61 s and 25 s of CPU.

## Hash lists

The delivery has no hash for each file, so the list reads the files back: 3.4 s for 172,800 frames.
Hashing while receiving would need the pieces in order. `encoding/xml` turns bytes that XML can't hold
into U+FFFD, which would name a file that does not exist, so such names are refused before the
download. Lists of 172,800 frames, of one file, of odd names and of an empty folder validate against
the published schema with xmllint. The schema forbids an empty `hashes`, so it is left out then. The
project's own `ascmhl` tool could not be installed here, so no list has been read by it.

## Keys

age with scrypt gives a reviewed format that its own tool can open. The passphrase comes from a
terminal or a file, never from a variable, which every hook would inherit.

The aim was that a restored key alone can `check`. It can't once a delivery is released: the file list
is then only in the recipient's home, and its pieces share lots with the contents, so the root can't
be recomputed without it. The backup therefore carries the file lists, and an older backup gets an
error that says so. Putting the list on the record nodes would close this, at the price of a format
change and of up to 336 MiB for each record.

## The worst gap

I expected the reel of 172,800 frames to be it. It took 9.5 s to send and 15 s to receive, against a
goal of 60 s. It was `inbox`: 7 to 11 s for 300 deliveries. A profile showed 5.5 ms of CPU and 27 kB
for each record, 44% of it in Ed25519, already with no signature checked twice. That grew with all
history. A delivery that is released and signed by all can't change, so its status is now kept:

| `inbox`, 300 finished deliveries | Wall | CPU |
|---|---|---|
| before, 3 runs | 4.0 to 8.0 s | 1.7 to 2.2 s |
| after, first run | 7.8 s | 2.1 s |
| after, 2 more runs | 0.2 to 0.3 s | 0.06 s |

Live deliveries cost what they did. Skipping their signatures would be quicker, and would let one
record node forge a line.

## As a new user

I installed from a fresh clone, and set up five record nodes and three relays by the operators' guide.
It worked the first time. These hurt, and are fixed:

- `check DELIVERY ~/inbox`, with the folder given to `--out`, said that files were missing. It now
  suggests the folder inside.
- `sent` showed no titles, so two deliveries could be told apart only by size.
- `send a b` said "accepts 1 arg(s)", and a missing `--to` gave the flag library's words.
- Empty lists of contacts and groups printed nothing at all.

## Queries that took too long to give up

Fault runs showed `status` giving up after 17 to 22.6 s, where 15 s is promised. Its 11 s counted from
the last progress, and each new phase was progress. A query now has 13 s in all, and goes on only while
items of a list arrive within 3 s of each other. A very large file list on a slow link may so need
`--timeout`.

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

These are single runs on loopback, on a 32-core virtual machine with ext4 at a load average of 300 to
500 from other jobs, so the times are upper bounds. `BATON_TEST_LARGE=1` gives the sizes of the second
and third rows; without it those tests use 40,000 files and 70 MiB.

| Input | Send | Receive |
|---|---|---|
| 172,800 frames of 4,000 bytes; `baton dev up --relays 4` | 9.5 s, 300 MiB | 15 s, 166 MiB; `--mhl` adds 3.4 s |
| 250,000 files of 1 KiB (row 11) | 40 s, 384 MiB, 920 requests | 40 s, 364 MiB, 906 requests |
| 1 GiB in 2,000 files, 100 holders, 256 open files | 12 s | 5.3 s |

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Awkward inputs and their tests

Each row is a kind of fault that users of other transfer tools have met. Its test drives `baton`
through the command line, on real processes. Tests are in `internal/e2e/studio` unless a folder of
`internal/e2e` is named (`.` is that folder itself).

| Row | Input | Test |
|---|---|---|
| 1 | an accented name, composed and decomposed | `TestNamesKeepTheirBytes` |
| 2 | names and link targets that are not UTF-8 | `TestNamesKeepTheirBytes` |
| 3 | names that differ only in case | `TestNamesThatADriveCannotHoldAreRefusedUpFront` |
| 4 | names that Windows or FAT refuses | the same |
| 5 | control characters in names, titles and contacts; a file called `-rf` | `TestNoNameActsOnTheTerminal` |
| 6 | empty files and folders, also alone | `TestEmptyThingsArriveAndAreSignedFor` |
| 7 | dangling, looping and escaping links; a FIFO | `TestLinksAreNeverFollowedNorFIFOsOpened` |
| 8 | a sparse file | `TestASparseFileArrivesWhole` |
| 9 | a source that changes during a send, or between two runs | `sending`: `TestSendNeverMixesVersionsOfTheSource`, `TestSendResumesOnlyTheSameBytes` |
| 10 | unreadable files; a read error halfway through a file | `.`: `TestUnreadableSourceFailsBeforeAnyUpload`; `TestASendResumesAfterAReadError` |
| 11 | very many files with long paths, and 100 ms added to each request | `TestManyFilesTakeFewRequestsAndLittleMemory` |
| 12 | a kill at either end | `sending`: `TestSendResumesWithLittleSentTwice`; `.`: `TestReceiveResumesWithLittleFetchedTwice` |
| 13 | a sender that sleeps | `sending`: `TestSendOutlastsSleep` |
| 14 | a last piece on slow and lying holders | `.`: `TestReceiveGetsOrNamesTheLastPiece` |
| 15 | a limit on file size | `TestAFileSizeLimitIsNamed` |
| 16 | a share without modes, links, locks or exact times | `TestAShareWithFewFeaturesGetsTheContent` |
| 17 | files and a link in the way | `TestOnlyOverwriteReplacesWhatIsInTheWay` |
| 18 | a proxy, and a wrong password for it | `.`: `TestDeliveryThroughAProxy` |
| 19 | a clock 14 hours off in each role; a relay's a year ahead | `TestAClockThatIsOffStopsNothing` |
| 20 | an id saved in six ways, a typo, a secret key | `TestAnIDIsReadHoweverItWasSaved` |
| 21 | a `.DS_Store` that keeps changing, and an `ascmhl` folder | `TestTheFindersNotesAreNeitherSentNorChecked` |
| | 256 open files, on 100 relays | `TestFewOpenFilesAreEnoughOnALargeNetwork` |

Rows 3, 4, 16 and the read error use a FUSE file system that acts like FAT, and are skipped where
none can be mounted. No test uses a real FAT or exFAT volume. Row 19 builds `baton` against a package
`time` with a movable clock.

The hash lists' tests check their paths and hashes. The schema is not in this repository. To validate
a list, get `xsd/ASCMHL.xsd` from the ascmitc/mhl project and run
`xmllint --noout --schema ASCMHL.xsd FILE`.
