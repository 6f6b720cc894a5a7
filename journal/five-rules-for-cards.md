# Five rules for cards

Models did all the work, reading and testing below. [The exact rules](../docs/design/commands.md#autosend) say what holds today, and [sending by itself](sending-by-itself.md) has the first design.

## The problem

Seven leaks of `autosend` had been mended one by one, and each fix showed a further corner. Testers then wrote 32 scripts against commit bb3da490, and all showed a bug. The code asked "is this that card?" in four ways: by name and a missed look, by inode, by shape, and by a former name. Each answer could choose a series, and so recipients. "Sent" had three meanings: one each for the list, the exit code and the event.

## Options

| Option | Result |
|---|---|
| Mend each script | Not tried again. That is how the seven were made |
| Ask about all that is new once a person has corrected a card, and find former notes in one place | 73 lines for 100. It passed its five scripts and 38 of 48 old tests, and a guess still chose the series |
| Five rules, with one pure verdict | Chosen. The prototype passed 28 of 32 scripts. It was no smaller: 668 lines for 664 |

1. A card is its files.
2. `sent` has one meaning.
3. After a person's act, nothing of that card goes unasked.
4. A guess may only hold.
5. A hold is a result, and no state.

A needless first delivery costs bandwidth, and a wrong correction costs a card. So doubt makes a new delivery, and `name_reused` is gone.

Scripts and old tests disagreed in three places. On the disk, the next card and a mended lone clip look the same. So do a late file and a renamed excluded one. And a cancelled card can't both exit 0 and be "not sent". Each time, the side that sends or claims less won. Sixteen tests were edited.

## What a reading of the prototype found

| Fault | Now |
|---|---|
| `sent` trusted the record, which does not change when relays lose a delivery | The copies are counted. The list and the hook's check ask too |
| The last look of `--once` raced a hook that wipes, and gave 75 | It comes after the hooks |
| Any other stamp dropped the event. So a webhook behind a program that wipes never heard, nor did any hook after a `chmod` | Only something that the delivery lacks drops it |
| Holds of the last release went unasked. The stamp also changed, since it now covers `._NAME` | They are inherited, whatever the stamp |
| A restart without a pattern sent those files | `excluded`. Only the cards that lay there are marked, so a pattern can still be given up |
| In an outage, `--once` waited out its timeout for each unsigned card | One failure stands for all |
| A held card that waited for a marker was tried in a tight loop | The wait comes first |
| The search for a marker walked every excluded folder | Only where the marker's path leads |
| Each try decoded every listing ever sent: 0.25 CPU-seconds for 120,000 files | An outline of each, its bytes by the hour, rules out the rest exactly. The gain was not measured |

## What a new tester found in half an hour

Eleven scripts against the first version that landed, and one against the next. All were mended. Most were our own wrong guesses.

| Wrong guess | What happened | Now |
|---|---|---|
| A consent is no act | A file that was cut by `--allow` came back with the next copy | It is held, by its path or by its size and time |
| A lost pattern matters until the next send, and under one name | Its file came back later, or the held card was renamed | The pattern stays with the card, and with its origin |
| A first delivery is always harmless | Bob's spot was rendered again, and went to Carol with Bob's quote | A file in common with the last client's card holds it |
| One recipient in common means the same job | Both commands named the archive, so Carol's spot went to Bob | Anyone whom the command has dropped holds a correction |
| Half of the smaller one is enough for kin | A template's LUT went alone as version 1. One cancel then held every later card, for good | What went with another card too makes no kin |
| All folders share their patterns | The lab's folder was held for editorial's `--exclude` | Acts cross folders, and patterns only with a card that is moved. The first fix forgot those, which the tester found too |
| A handoff is true for a minute | It was cancelled behind a slow hook, which wiped the card | The record is always read. Only the count of copies stands for a minute |
| An absent path is safe to name | A repeated event wiped the card that came next | A program gets a path where nothing can lie. An empty one would turn `rm -r "$BATON_PATH"/*` on the root |
| A change time shows a new marker | `chmod -R` renewed it, and so did a rename of the card | Birth and modification times, compared with the kin's markers |
| Revocations lie at the paths that were found first | One was lost after a rename and a new render | All paths of all kin |
| Each version that no note names is a person's | The last release noted only its latest | Its notes vouch for what came before |

## The property test

`verdict_test.go` draws stories of 40 steps, with recipients, kills during an upload and kills after a handoff. Nobody consents. Twelve faults were planted in the verdict before the tester's finds, and it caught eleven, by seeds 0 to 512 of its 2,000. The one that it missed takes a card whose only clip has grown for a new card; `TestEachCardGoesOnceAndLateFilesAsACorrection` has that case.

It found none of the tester's eleven. It has no consents, patterns, markers, hooks or second folder, and it imitates the notes. Those have one test each in `internal/e2e/dailies`.

## What users lose

- A card whose only clip is rewritten goes as a new delivery. So does one that is renamed and changed between two looks.
- After a cancel or a correction by hand, each late file of that card needs a consent, and the next card under its name needs one.
- A cancelled or expired card in the folder makes `--once` exit 5, and a run needs the network while a card is unsigned.
- A Mac that touches a `._NAME` makes the card be read once more.

## Still open

- A card that is copied and gets new times or contents in most files is not known again. Nor is a file that is moved into another card.
- The next job under an old name corrects the last if both are mostly one shared file, and go to the same people.
- Nothing keeps a card from changing between the check and a hook's wipe.
