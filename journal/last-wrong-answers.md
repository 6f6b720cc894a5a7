# The last wrong answers among the known issues

A model went through the known issues, and asked of each whether it is a bug, a limit or a mistake of a checker. Each fix has a test that was seen to fail without it.

## `safe` while the working keepers were frozen

[A tester saw that once](calm-keepers.md#a-second-test), when no summary should have been possible. I first reasoned that the list had fallen back to a sample, which the promise allows, and wrote a test to show that. The test failed.

A lookup asks two more keepers after each 0.7 s of silence. So three standbys stood in for the three working keepers, and nothing checked whose summaries these were. A standby may not have probed a holder for hours, and the manual allows two minutes. The list said `safe` whenever the six holders that it drew were up, which is why three more tries missed it.

| Option | Verdict |
|---|---|
| A summary needs all three working keepers | One slow keeper would make record nodes fetch whole lists, just when relays are busy. And the sample after it believes the same standbys |
| Ask no standbys for a summary | A list would say `unknown` while two working keepers are down |
| **A user takes no word from standbys alone** | Chosen. The worst summary counts, so one working keeper's is enough. With none, the query asks every holder, as `custody` does |

Record nodes still go by standbys then. They check their own list of holders against the roster, and asking all holders of every delivery would add to an outage. The test is `TestAUserTakesNoWordFromStandbysAlone`.

## Two fresh receipts in the model

The checker was wrong, and the engine right. [All three cases](pool-by-uplink.md#a-wide-pool-is-dear-for-the-sender) had seed 2, and so the same departures.

| Lot | The send ended at | The third holder |
|---|---|---|
| 1000 | 189.5 s | had left after its receipt, as traced then |
| 987 | 188.7 s | signed at 187.86 s, and left without a word at 188.47 s. This run was replayed at commit 9a179b8d, with the same hash |
| 17 | 180.2 s | can't be traced: that trial's code was not kept, and two guesses at it gave another run, which broke no promise. A relay of this seed leaves at 177.5 s, which would fit |

No sender can know of such a departure. It is the first of the two losses that promise 1 bears. The checker now counts a fresh receipt of a relay that has left, if the relay had the lot synced as it left. It still catches the planted sender that checks no receipt.

## `batonlab far` exited with 4

That code means that the lab's checker found a rule broken. The rule `hang` is broken by any command that the lab has ended at its `--timeout`, which was 60 s in that run. The later run that passed needed 40 s for its 12 GB at the receive's rate, on an idle machine, and the failed one waited 372 CPU-seconds for its host.
`batonlab far --relays 4 --copies 3 --size 30MB --link 8Mbit --timeout 20s` exits with 4 in the same way, though its send advances all the time. The history was not kept, so this is an inference.

## Other fixes

| Fault | Rule | Not chosen |
|---|---|---|
| A correction that named its recipients refused to start anew for one who was revoked during it | The new upload keeps the first one's list of the revocations that it began with. Any other then counts as made during the upload, and is carried over before anyone is named | Dropping the person from the recipients: a rerun would no longer find its journal |
| A send took a restricted upload link whose gateway it could not reach | An allowed gateway must have answered, not merely be listed | Trying a relay first: only the link's owner is shown the roster |
| A new version asked about an old key that the sender had added herself | `add` notes the decision, as a send does | Noting all changes at the send: a deputy with an outdated contact could then bring the old key into every later version unasked |
| The Inbox said "Not signed yet" during a command's download | It shows the percentage that is on record, until that has stalled | "Receiving" is false for half an hour after a kill. A lock in the home can't see another computer |
| A stopped download's hidden folder outlived its version | A whole later version of the same name, in the same folder, discards it. A stopped update or merge stays | |
| A killed probe left bytes in a bucket | The home notes the probe's prefix and its upload, and the next run uses and clears the same | Sweeping `.baton-*` by age could hit another program's objects |
| A watch kept a revoked recipient's billed parts | It aborts them, as `receive` does | |
| An update in a bucket refused a file that became a folder | The cut objects that are in the way go to the old files before the first write | |

The last passed on MinIO at once. SeaweedFS keeps an emptied folder, lists it nowhere, and then refuses an object of that name, so the update deletes those folders too.
That refusal showed another fault. A failed upload also ended the reads of the earlier version, so the receive said that those files were missing. And a watch's `ended` event gave the path of a prefix that had only some objects. Both are mended.

## Limits

- **A second receive with the same key, under `--keep 0`.** Until its lease is on record, nothing tells it from a receive that starts a moment after the receipt, and that one must fail. Waiting for the lease before the download would move no boundary. Only a grace period would, and `--keep 0` asks for none.
- **`heal` and unseen damage.** Finding it means that the relays read all three copies, which is the daily scrub. `heal` now says what its answer rests on.
- **Names that a bucket's server keeps for itself.** Only a write under the very key shows that.

## Friction in a studio's week

`request` now has `--link-expires`, and a watch's folders have the local date, as lists do. Three suggestions were not taken.

- **A template for a watch's folders.** The title is unknown until the download, and a sender would choose names in the recipient's folder. The package's own name is one level down, and each event has the title, the sender and the path.
- **One outcome for a source that grows.** A file and a folder end alike, in four runs on real processes. The difference is when the change shows. After the last read baton has proof of other bytes, and cancels. A read that meets a changed file stops at once and keeps the upload, since a file that was only touched can go on. The rerun decides. Both exit with 5 and name the file.
- **`collected` a second before `handed_off` in the log.** The first is what the recipient signed, and the second the record nodes' time. Showing another time than was signed would be the forgery.

## Two scripts that did not pass

Both ran at a load of 110 to 210 on 32 cores.

- `shrinking-network-loses-data-beside-third-copies` fails three times of three, once with the program of commit b20c0f6c: the operator is told only when a lot has one copy. Its packages of 31 MB now have 21 lots of 2 MB, on relays of 30 MB. With 13 relays each holds 14 lots, and seven lots stay short, though the room seems enough for 3.1 copies. So the alert probably counts remainders that take no lot, which would matter little on real disks. That was not traced. With packages of 34.1 MB, which have small lots again, and relays of 33 MB, the script passed. It was [mended later](shrinking-network.md#whole-lots).
- `wrong-uplink-starves-repair` gave repair 78, 78 and 79% at a quarter, a half and once the declared rate, and recipients 19%. At twice the rate one run gave 47 and 33%, with the line often idle, and a second 75 and 20%.

## A test of these fixes

Another model tested them, and found two bugs. Each fix has a test that failed without it.

- **An outdated list decided on an old key.** `add --to-file` noted every id in the list, also that of a recipient whose contact had got another id since. The next version then went to the old key unasked. Now only an id that the user has typed, or a contact, counts. The same rule keeps a list from undoing a revocation.
- **An update that emptied a folder never ended on SeaweedFS.** That server keeps no marker for a folder that it has already, so each run said that the folder was missing. The cut objects and the folder now go before the marker is written. A folder that still has somebody's objects needs no marker. Random trees of files, folders and empty folders found it, and then passed in 44 updates on two servers, nearly half of them with `--changes-only`.

These held, on real processes:

- A later version arrived beside a frozen download of the earlier one, which kept its hidden folder. A killed one's folder went, and nothing behind a link in it, or in its place. The user's edits and own files stayed.
- Three recipients were revoked: in the earlier version, in the first upload, and after the second was killed. None got the correction.
- A package that turned from a folder into a file and back was updated in both servers.

The second reading:

| Change | Verdict |
|---|---|
| `checkSafe` counts a holder that left after signing | Right. The receipt must still be fresh, and the lot synced. Only the silent departure is excused, and a killed holder counted before too. The model would now miss a sender that counts a holder which it has seen fall silent, for as long as the receipt is fresh |
| The restarted correction's script is deleted | It says "right" with today's program, and its Go test also covers links, teams and `--again` |
| The shrinking network's script is listed as open | Right, since it is unchanged and still runs. Its figures fit the guess: 13 relays take 182 lots of the 189, though 390 MB hold their bytes. Counting whole lots needs their sizes in the roster, which was not worth a late change to when copies make way |

A third model read the fix that lets no list decide on an old key, and its new test. The fix only makes a later version ask more often, and no existing test changed.
