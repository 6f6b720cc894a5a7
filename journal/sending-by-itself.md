# Sending by itself

## The problem

A model played a studio's week with release f6dab36 and only the manual. Every way to send dailies from a timer went wrong:

| Try | Result |
|---|---|
| `send` while a card is copied | 3 of 6 clips were sent and signed for |
| The copy stalls inside a clip | 3 of 8 MB were sent and signed for |
| The timer goes on after the receipt | the card went again at every run |
| A script with a lock, a quiet time and a marker | two of three cards were right; half of the third stayed behind for good |

`baton autosend` is the answer. Its rules are in [the exact rules](../docs/design/commands.md#autosend).

## When is a card finished?

baton can't know. So it takes all the evidence there is, and makes a wrong answer cheap: what comes late goes as a correction.

| Option | Why, or why not |
|---|---|
| The newest file time is older than `--quiet` | No. Copying programs set times back, and a file server has its own clock |
| Notifications (inotify, FSEvents) | No. They miss other computers' writes to a share, and all that happens while baton is down, so polling is needed anyway |
| Two glances, `--quiet` apart, give the same names, sizes and times | Chosen. It needs only the monotonic clock |
| Keep the time of the first glance across runs | No. A clock that jumps would end the wait, and after a reboot the copier is dead and its files are closed. So `--once` waits out the quiet time itself |
| Know rsync's and rclone's temporary names | No. That is a list of guesses. Their files have a writer, and `--exclude` is there |

The writer check is the send's own. It is honest only where the system tells, so a run warns once if it has met a card for which the system did not.

## Never twice

A rerun of `send` makes a new delivery once everyone has signed, so autosend can't lean on it. It keeps a note for each card, and writes a delivery's id there before any node hears of it. After a kill it asks the record about that id. Noting the delivery only after the handoff would leave a window in which a kill and a quick receipt give a second delivery. `TestNoKillMakesASecondDelivery` kills a run at every fourth millisecond of a send. It still passed with the early note taken out, since a kill in fake time can't fall between two writes to the home. So a second test adds a late file after each kill, and that one fails without the note.

Times are no proof of a change. If paths and sizes are as they were, the bytes are compared with the fingerprints that the home already keeps for patches. That costs one read and no new stored data, and covers `touch`, `chown -R`, a second offload of the same card, and a renamed card or folder.

## Which name is "used again"?

The first rule was "no file is as it was". It would hold a card of one clip that was copied again after a fault, which should go as a correction. The rule now uses only what baton has seen: the name was missed by a look, the folder is another one on the disk, or none of its paths is left. A folder that is emptied and refilled with the same file names while baton is down goes as a correction. The house then still gets both.

## The idle cost

A glance costs about 10 µs for each entry, and each card about as much as twelve entries. Looking at 1,000 cards of 100 files every 10 s would so take about 11% of a core, and frame sequences a hundred times that. A folder's own time does not show a file that is rewritten in place. So glances that only look for changes share a budget of 400 entries a second, which favours the cards that changed last. `BenchmarkIdle` gave 0.37% of a core with one file a card, and 0.38% with 100, on a busy machine. A real process with 1,000 sent cards of 20 files took 0.56 CPU-seconds in 120 s, or 0.47%, and read 2.4 kB, in calls of 8 bytes on average. The price is that a late file in an old card waits for its turn.

A scan reads each `._NAME` file to see whether it holds a resource fork. On a drive that a Mac has written to, an idle run would have read thousands. A glance skips them all.

## Hash lists

The reader follows version 1.0 of the ASC's specification. It was run on the nine example cards of the ASC's own tool, and on cards that this tool made with each of the six algorithms, with nested histories, renames, later ignore patterns and flattening. It refused only the one example that was altered on purpose, and a card whose nested history was removed. Of 19 re-savings of a list, with other line ends, byte order marks and the like, only the empty file was refused.

- The specification's appendix says that MD5 and SHA-1 are in base64. Its own examples and its tool use hex, and so does baton.
- It has no way to accept a file that was changed on purpose, so a mismatch is a hold that a person can lift.
- Files that no list names are sent. Otherwise a late sound report could never go.

The check reads the card once more before its upload. Hashing beside the upload would save that read, but would find a bad card only after hours on the line.

## The test of a week

The first version took 122 CPU-seconds, nearly all of it the idle work of two nodes in fake time. The nodes are now off at night, and the copies are closer together. Kills at uniform times would almost never meet a send of 100 ms, so most aim at the moment when a restarted run begins to send.

## What a second tester found

Another model tried real processes, and mended these. `internal/e2e/dailies/undo_test.go` has a test of each.

| Try | Result | Now |
|---|---|---|
| A person takes a file out with `send --replaces --exclude`, and adds a recipient. Then a `chmod` in the card | version 3 had the file again, also for the new recipient | held as `by_hand` |
| A person sends a mended version from another folder. Then a `chmod` | version 3 had the old bytes | held as `by_hand` |
| Someone is revoked. The card is renamed and gains a file | a new delivery, also for that person | a correction |
| Someone is revoked, and the card is renamed during its upload, or after the command has gained a recipient | the same | held as `revoked` |
| A cancelled card is renamed, and gains a note that says why | it went again | held as `cancelled` |
| The revoked person is taken out of the command | the card stayed held | it goes |
| `--exclude ./private`, where that is a card | it was sent | it is no card |
| A correction inherits a house with an unused link | a new link, of which nobody heard | the event has a hint |

The sender knows a revocation by the paths of its delivery, and a card's note is kept under its name, so a rename escaped both. A card is now also known by its folder's number and birth time, and gives its former paths to the sender's own check. A correction could inherit the patterns of a version that was sent by hand, but they can't vouch for a file that came later, so a person decides.

These held up: 150 kills at random moments among 50 cards with late files, beside a relay that was down and a house that signed at once; a home whose disk had 0 to 48 kB free; a drive that was unmounted; a second run, also through a symlink; a stalled writer; cut and damaged files against a list; teams, a deputy's revocation and an expired delivery. The ASC's tool was not at hand, so the lists were those of `send --mhl`.

These are left:

- A card went while its next clip was being written under an excluded name, such as `*.partial`. To watch excluded files would let one open log stop a card for good, so the manual points to `--when`.
- A hash list that is itself excluded is not watched either. Mending it lifts no hold.
- A kill between an event's log entry and its line on standard output loses that line.
- Nothing knows a card again that was copied to another name with new times, or copied and changed.

The same model read the changed tests. The week's stalls and late files were shortened, and each still outlasts the quiet time, so they still reach the writer check and the corrections. The page's test now waits for the held card to leave, where it had looked once too early. The watch's test follows a renamed field, and the test under Wine only gained steps.

A third model read those fixes and their tests, which are all new and assert each hold's reason. Two of them skip on a drive without birth times.
It left one lead, from reading alone. The hold `by_hand` takes a version's patterns from this home's note, and reads a missing or damaged note as no patterns. A file that was excluded by hand and never sent might then go out.

## Patterns that the home has lost

A second reader suspected that a missing note of patterns read as "no patterns", and a test confirmed it: a file that a person had excluded went out with the next correction.
`send` already tells that case by the hash of its options in the journal. `autosend` now asks the same question, and holds the card as `by_hand`.

## An excluded file that comes back

A tester, also a model, followed the hold's own advice and removed the excluded file. The card was then settled with the version that was sent by hand, and its patterns were never read again. When the file was copied in once more, it went out unasked.

| Option | Why, or why not |
|---|---|
| Pass the patterns on in autosend's own corrections | No. A resumed send must repeat its patterns, and a command that drops its own `--exclude` would hold every card |
| Read the patterns of all earlier versions | No. That is a call for each version, and the record does not say which were sent by hand |
| The card's note lists its versions that were sent by hand | Chosen. A path that their patterns match is held unless the latest version has it, so a consent lasts, and covers no other path |

If the home has lost such patterns, each later correction of that card is held.

Another model read that change, and a test of each suspicion showed three more ways out for an excluded file:

| Try | Cause | Now |
|---|---|---|
| Two versions by hand between two looks, the second with other patterns | only the newest was noted | each is noted |
| One version's patterns are lost, and a person consents to that | the consent ended the check | the known patterns are still checked |
| A version by hand, one by autosend, and one by hand without `--exclude` | autosend's had no patterns to inherit | it passes on those that match nothing, and notes them with the begun upload for its resume. The card's note still decides the holds |

A consent to an excluded folder also covers the files that it gains later.

A card that was renamed, and was to go to further people, went anew as a first delivery and heeded no earlier patterns. Each send now also heeds the versions by hand under the card's former names. They are looked up every time, and a first delivery copies them into its note. Without that copy, a new card under the old name erased them, as a second reader showed.
My first version took autosend's own corrections after a rename for a person's; a series that the card's own delivery continues is now left to its own note. A card that is renamed and changed on a drive without birth times can't be told from a new one, which is a limit.

## Two corrections at once

The record takes two corrections of one version, and the later send only warns. So if a person corrected a card for other recipients while autosend uploaded its own correction, both went out, and autosend's had the file that she had excluded. With inherited recipients the two sends share a lock, which had hidden this.

| Option | Why, or why not |
|---|---|
| The record nodes refuse a second correction | No. It changes the wire, and people may want both |
| One lock for all corrections of a version | No. It would refuse the person for the hours of autosend's upload, just when she wants to stop a file. A kill frees it, and other homes don't see it |
| Cancel autosend's version after its handoff, and tell the hooks | No. A recipient's `watch` may have the file by then |
| Before the handoff, check that the version is not marked as replaced | Not enough. Autosend would overtake a person's upload that is slower, or was killed |
| Look at the whole series before the upload, and again just before the handoff | Chosen. Any other correction that is not cancelled stops it |

If the person's version is handed off, autosend cancels its upload and judges the card anew, so `by_hand` names the file. A restart after a kill does the same. If hers is unfinished, the card is held as `rival` and the upload is kept, so it resumes if she cancels or consents. An upload of hers that has lapsed still counts, or time alone would let the file out. Autosend's own uploads are no rivals. At first it knew only the last of them, and [the independent check](independent-check.md#autosend-and-heal) found a card held against an earlier one whose cancel had been interrupted. The card's note now lists all since the last handoff.

`internal/e2e/dailies/rival_test.go` has eleven cases in fake time. Seven fail without the rule, and the other four show that autosend does not hold a card against itself.

One order is left. If her version gets on record only after autosend's last look, as when she is still scanning, autosend's goes first. Her send is then refused or warned, and while both stand, the card's next correction is held as `rival`. The price of the rule is two more reads of the series for each correction.
