# An independent check of the promises

A model that wrote none of the checked code listed what the manual promises, recorded what users' commands said while nodes failed, and compared the two.
It used a driver and a checker in Python, which share no code with baton or with its [own fault runs](fault-testing.md), and are not in this repository.

**No run lost data that a recipient was still owed, gave a wrong file, or took back a receipt.** The check found two wrong answers, which are mended, and some smaller faults, which are not. Its last run did not pass.

## The method

The driver runs the unchanged program as separate processes on one machine: 4 to 12 relays, 5 or 7 record nodes, and two gateways. The protocol's timers mostly run ten times as fast as usual.
It kills, pauses and cuts off nodes, and brings them back with old or empty disks. Some runs take the quorum away, kill most nodes at once, drain relays, replace record nodes, or have two of seven record nodes lie.
Users' commands are killed and paused too, and many go through a proxy that delays and breaks connections. The driver logs each command's times, exit code and output, the hashes of the received files, and the lots on each relay's disk.

The checker already had rules for the first four [promises](../docs/promises.md), and for edits, terms, verdicts, links, teams, hooks and proofs. This check added 42 rules:

| Subject | What the driver does | What must hold |
|---|---|---|
| Versions | It sends up to four versions, some with `--changes-only`. At any point the earlier one is edited, ends, or loses all but one copy of each lot. | "Safe" covers the borrowed lots, and they stay while the new version lives. An update leaves each file whole, keeps the user's own file, and deletes the cut ones. Whoever is revoked before the upload ends is not carried over. Changes go only to those who signed. |
| Deputies | Deputies make half of two senders' edits, and are removed and named again meanwhile. | Each edit has its maker's name. No edit takes effect after the removal. A deputy sees every live delivery, and can't receive or widen. |
| Upload links | Up to three houses race for a link, which may lapse or be revoked. | A link has one owner and gives one delivery, within its size and time. A revocation stops the handoff, or says that it may not have. |
| Gateways | About one command in seven goes through a proxy that allows only the gateways, which fail too. | All other rules hold there. A restricted delivery can't be received through a gateway of another region. |
| `baton log` | Senders, deputies and recipients read it during all this. | It has only what was done, with the right name and in a possible order, and all that a status had shown before. A recipient sees no other recipient. |

To show that the checker can fail, we planted 60 violations in real histories, one at a time, including one for each new rule. It caught them all.

## The runs

Every run draws new random choices, and can't be replayed. Other work shared the machine's 32 cores, at a load of 10 to 290. The faults in the table leave out pauses of under half a second, of which there were over 20,000.

| Commit | Networks | Deliveries | Commands | Faults | Result |
|---|---|---|---|---|---|
| d004e836, and later builds with the fix in ec15cef9 | 15 | 1,746 | 43,525 | 1,684 | the findings below |
| 6ef53a97 | 3 | 261 | 7,886 | 281 | one unfinished correction, as below |
| 638021cc | 3 | 254 | 7,201 | 310 | one unfinished correction |
| 2ee1d197 | 3 | 262 | 7,439 | 260 | **two rules broken:** a revocation that raced a handoff, and the order of one log |

No later commit was run. One more run was thrown away, because the driver's own shell had sent its nodes a hangup.

## What was mended

Commit ec15cef9 mends both of these. The model that did the check also wrote these fixes.

| Fault | Cause | Test |
|---|---|---|
| `sent` called a delivery `lost` that was cancelled while the command ran. That was one verdict of about 14,000. | A relay looked for a release only when a question arrived. All holders hear of a release at once, so all of them could delete the lots and then answer that they had nothing. A relay now looks again before it answers, and the verdict is `unknown`. | `TestAQuestionThatAReleaseOvertakesGetsTheRelease` |
| A repeated send of a correction exited 3 with "no such attachment". `custody` could do the same. | The delivery was released between the read of its record and the read of what it borrows. The count now reads the record again. | `TestAReleaseDuringACountIsNoError` |

Our first two guesses about `lost` were wrong. The list did not ignore a release that it had read, and relays that had finished deleting gave `unknown`. The cause above fits the logs' times and the relay's test shows it, but the whole case was seen only once.

The last run showed a third fault. A `revoke` that took 4 s ended about a second before a correction's handoff, and the recipient stayed in the new version, though `revoke` warned of it. We infer from the code that the send had already read the earlier version's revocations.
The two versions have separate records, so no read before the handoff can close that gap. The send already reads both records afterwards, to mark the earlier one as replaced, and it now carries revocations over there too. That costs no further call unless somebody was revoked. `TestARevocationThatRacesTheHandoffIsCarriedOver` revokes between the handoff and that read. It failed 3 times of 3 before, and passed 72 of 72 after.
The recipient can still fetch the key in the moments between the handoff and that step. Closing this gap would need record nodes that vote on both records together.

## What was not mended

- **Lists can take much longer than 11 s.** About one `sent` or `inbox` in 70 with live deliveries took over 17 s, and the longest took 28 s. A build that printed its clock showed why. The 11 s leave out the time for the answers' bytes and for checking their signatures.
  In nine slow lists of 6 to 28 deliveries, 0.7 to 3.2 MB of answers added 5 to 10 s, at a load of about 200. The manual allows that, but some of those lists still called every delivery `unknown`.
- **With `--keep 0`, a receive has no [lease](lease.md) at first.** If a second receive with the same key signs in that time, the first exits 3. In 141 tries the gap was at most 0.7 s. In 98 tries on a busier machine, at 45 kB/s, it was up to 1.8 s, and `status` may already show `receiving` by then. The key always had the files.
- **A correction waits long while relays keep failing.** With a new fault on one of nine relays every 3.5 s, whole sends took at most 22 s. Five of 28 corrections took 72 to 133 s, and one more was stopped at 150 s. A correction needs one count in which its own lots and the borrowed ones all have their copies.
- **A correction stays unfinished if its last recipient is revoked meanwhile.** The send rightly exits 2, but its delivery stays in `sent` as `uploading`.
- **A new version shows the size of its changes at first,** until the statement that makes it a version is on record.
- **Two deliveries' logs had `signed` before `collected`.** In the one that we traced, the times were right. Both lines had been moved behind a later-dated edit, and the tie seems to go to the receipt. Three tests failed to repeat it, so we left the code alone.
- **A deputy's `add` once said only "no such attachment"** while she was being removed. Its exit code, 3, was right.

## Changes to the checker

The checker prints the slow lists, the unfinished corrections and the early sizes, but no longer fails for them. It does the same for a rerun that warns that it leaves an expired delivery. A list still fails if it takes more than 17 s plus a second for each verdict, and a correction may now wait until the faults end. We made all these changes after we had seen the cases.

Several new rules were wrong at first, and were corrected from the manual. For example, a house that has used its link is carried over by its id, and `dev up` gives its gateways regions.

## Not covered

This check had no power cuts, wrong clocks, lying relays, overload or withdrawals, and did not look for plaintext in traffic. It used neither the page nor the Go package. Its versions had one stripe and about 10 MB, and no deputy was also a recipient. Only a handful of restricted deliveries tried a forbidden gateway.

## The check at commit 85527017

A model repeated the check with `internal/lab/promise-check`, and found no new bug of the product. Three profiles were not clean. In `newer` a rule took an upload link's maker for a removed deputy. In `contest` the driver had killed all eight tries of two sends. In `upgrade`, three receives by 9f0f77b took no lease. No rule was loosened.
The profiles `stale`, `twofaced`, `seven`, `builders` and `epochs` did not run at that commit.

## The check at commit ecd1a48b

A model that wrote none of the product's code made the checker stricter, and ran six profiles with two minutes of load each.
**No run lost data, gave a wrong file or took back a receipt.** Three of the six had complaints, and one of those shows a bug that is still open.

### What the checker gained

| Promise | Rule |
|---|---|
| A download that is cut short keeps its lease | It now holds although the recipient signs later, and for teams too. It wants the 45 minutes that nodes hold, where it had wanted 30. The new story `brief` kills a download once its progress shows |
| `--keep 0` deletes soon | Without faults, the release must come within 3.5 s of the last finished download, at these profiles' time scale |
| An update deletes no cut file | Each cut file is in place, among the old files, or in the hidden folder of a stopped update. Earlier old files stay as they are. Every correction now cuts a file |
| A removal signs nothing for the sender | The log has no more edits of each kind by the sender than the sender ran |
| No copy makes way while there is room | No relay drops a copy that its lot needs, or logs that one made way. These networks are nearly empty, so the rule can't show how a full relay decides |

`selftest.py` planted 93 kinds of lie in five of the histories, and the checker caught them all. Twelve other kinds had no place there, among them the one for a resumed update. Applied to the updates that f6dab36 made in `rollout`, the rules for cut files complain ten times, as they should.
Two planted lies had crashed the checker, which took for granted that a proof or a send has a result. Both crashes are mended.

### The runs

Other work shared the 32 cores. The faults leave out about 3,300 very short pauses.

| Profile | Deliveries | Commands | Faults | Highest load | Complaints |
|---|---|---|---|---|---|
| `calm` | 58 | 1,476 | 0 | 82 | none. The rule for `--keep 0` held 87 times |
| `newer`: series, deputies and a gateway | 35 | 1,380 | 63 | 82 | none |
| `leases` | 59 | 1,574 | 44 | 339 | none. Eight killed downloads held the data beyond a later receipt |
| `contest` | 51 | 1,426 | 10 | 242 | one slow list |
| `blackout`, with relay faults and drains | 53 | 1,754 | 62 | 339 | `lost` for two deliveries in one list |
| `rollout`: from f6dab36, with three of nine relays late | 51 | 1,383 | 48 | 225 | an unfinished correction, three slow lists and one exit code |

`calm` and `newer` ran before `brief` waited for progress, and before every correction cut a file. The other profiles did not run at this commit.

| Complaint | Cause |
|---|---|
| A correction stayed `uploading`, and two receives waited for it in vain | **The product, and open.** The send named its recipients, and one was revoked during the upload. Borrowed lots lacked a copy for too long, so the send started anew, and refused the new delivery as one for a revoked person. It exits with 1 and leaves its upload. The run met this in f6dab36. The script `restarted-correction-stops-at-a-revocation` shows it at this commit twice of twice, and passes if no lots are lost. Sending again without that person works, and the upload stays until it is cancelled. We did not mend it, since a hasty change to that refusal could let a revoked person in |
| `inbox` said `lost`, and both deliveries were whole later | The rule is stricter than the promise. Seven of ten relays had been dead for 12 s, which is six minutes at that scale, and had left the roster 4 s before. [Limits](../docs/limits.md) says that `lost` goes by the relays that are on the network now. The rule was left strict |
| Four runs of `sent` took 18 to 22 s, two of them by f6dab36 | Each listed 15 to 33 deliveries through the proxy that delays connections, at a load of 115 to 200. A query may go on while answers arrive. We infer that cause, and did not repeat them on a quiet machine. The rule was left strict |
| f6dab36's `status --wait` exited with 3 for a cancelled delivery | The rig. It expected the 1 of 9f0f77b from every earlier release. The profile now names the one right code |

### Two repeats at commit fe8478c9

Both ran with the finished driver, at a load of up to 232.

| Profile | Deliveries | Commands | Faults | Complaints |
|---|---|---|---|---|
| `calm` | 64 | 1,867 | 0 | none. The rule for `--keep 0` held 80 times, 12 killed downloads held the data, and 10 cut files were kept |
| `rollout` | 76 | 2,158 | 39 | one by "LE2 the data stays until a download has finished" |

That complaint is the rig's. The receive began 2.7 s after the release and only checked files that were there. The rule took it for a download, since `received_bytes` counts the record too, and the package had 207 bytes. The rule was left strict.

In the same delivery, two receives with one key began together, under `--keep 0`. One signed after 0.7 s. The other went through the delaying proxy, showed "receiving 0%", and exited with 3. The key had the files. We infer that the second lease was not yet on record, since a download does not wait for it. The single lease of f6dab36 hid that gap. The rule "LE3 a second receive with one key is not cut off" would have complained, but a killed `revoke` excused this case. It was seen once, and is neither repeated nor mended.

## At 6fd8420d

`calm` and `leases` ran once each, at a load of up to 152. `calm` was clean. `leases` broke "VE12 status has the latest version signed for" in 1 of 109 checks. Two members of a team had signed for versions 3 and 4. Each member's line and `signers` were right, but the team's own line now gives the version of the member whose id it shows, and the rule still wants the team's highest. The rule now reads the member's own line, which no teammate's receipt can satisfy.

## Autosend and heal

The profile `chores` kills `autosend` every few seconds while cards gain files and a person corrects one by hand. Beside that it deletes every copy of some lots, and has the sender or a recipient heal. Record nodes and relays have their usual faults.
At the end it receives every version, and compares each with the states that its card has had. The model that wrote it had just written autosend's [rule for rivals](sending-by-itself.md#two-corrections-at-once), so it is not independent of that rule.

Four runs of 60 to 120 s, at a load of up to 204 on 32 cores:

| Run | Cards | Heals | Killed commands | Faults | Complaints |
|---|---|---|---|---|---|
| 1 | 4 | 6 | 26 | 27 | three about one heal. The rig's fault: its recipient had never collected the key, and rightly exited with 3. She now receives first |
| 2 | 12 | 10 | 73 | 47 | three about one card. **The product, and mended**: after an interrupted cancel, autosend took its own upload for a rival, and held the card |
| 3, with that fix | 9 | 9 | 97 | 47 | two about one heal, which died of SIGHUP while the rig had paused it, and so was not run again. The shell that had started the rig ended in that second. We infer that cause, and did not repeat it |
| 4 | 22 | 10 | 84 | 40 | one upload was left behind. **The product, and [open](../README.md#known-issues)**: a stop interrupted the cancel of a changed card's upload. The next send warns, leaves it and starts anew. The card arrived. The rule was left strict |

No version had a wrong byte, no card went twice, and no excluded file was handed off after a person's correction. Every heal that ended with 0 had put each lot on a disk, and its delivery had the files.

Not covered: the queue's order and limits, files with a writer, renamed cards, hash lists, and heals of corrections or by a deputy. No lies were planted for these rules, so only those that complained are known to be able to.

## The check after the last fixes

A model that wrote none of baton's code ran twelve profiles once each at commit ceb699e1, with two minutes of load, four at a time. It changed no rule and repeated no profile. Other work shared the 32 cores, at a load of up to 82.
**No run lost data, leaked plaintext, gave a wrong file or took back a receipt.** Eight profiles were clean. The other four broke eight rules. One complaint shows a small gap in the product, which is open.

| Profile | Deliveries | Commands | Faults | Verdict |
|---|---|---|---|---|
| `outside`: buckets and browsers | 67 | 2,525 | 62 | clean |
| `chores`: autosend and heal | 25 to heal, and 7 folders of cards | 348 | 56 | clean |
| `newer` | 36 | 1,317 | 56 | clean |
| `ruin` | 50 | 1,310 | 34 | clean |
| `epochs` | 50 | 1,697 | 31 | clean |
| `seven`: two lying record nodes | 26 | 978 | 4 | clean |
| `twofaced` | 41 | 1,465 | 27 | clean |
| `withhold` | 40 | 1,407 | 11 | clean |
| `leases` | 76 | 2,262 | 57 | two rules, about one delivery |
| `rollout`: from f6dab36 | 97 | 2,444 | 51, with 14 upgrades | three rules, about two deliveries |
| `blackout` | 63 | 2,169 | 72 | one rule, about one delivery |
| `builders` | 60 | 2,172 | 25 | two rules, about two deliveries |

The faults leave out 4,457 very short pauses, and the commands that were killed or paused. `stale`, `babble`, `contest`, `split`, `calm` and `upgrade` did not run, for lack of time. Nor did `selftest.py`.

### The complaints

| Profile and rule | Cause |
|---|---|
| `rollout`: "VE5 a version has the term that the earlier one had at its handoff", 39 of 394 | **The product, and open.** A correction was paused for 3 s, and ended 0.1 s later. During the pause the replaced version's `--keep` went from 1.2 s to 3.8 s. The correction kept 1.2 s, and neither command warned. Its `status` was true. f6dab36 sent it, but this commit too calls `followTerms` only before the certificate. We infer that the pause fell between the two, and did not repeat it. An `expire` of the correction gives it the longer term |
| `rollout`: "LG1/DE3 the log has only what its signer did", 3 of 742 | The rig. A deputy revoked someone in the earlier version during that same send. Her command said that the revocation holds in the new version too, so its log rightly names her. The rule allows that only for the sender |
| `rollout`: "C14 cancelled only by a cancel", 1 of 359 | The rig. A repeated send warned that a cancel may yet end the earlier delivery, and that cancel had begun 0.03 s before it. The rule looked for a cancel of the new delivery |
| `leases`: "R8 an edit that exits 0 is in effect", 41 of 12,344, and "DE3 an edit bears its author's name", 41 of 1,608 | The rig. A correction inherited a link that a deputy had added, and she was removed during its upload. The send revoked the link and warned of it, as [designed](../docs/design/commands.md). The rules don't know that revocation |
| `blackout`: "VE10/C14 an ended lender goes with its last borrower", 4 of 15 | A late release, which the [design](../docs/design/record.md) allows. The lender was still kept 59 s after its last borrower's release, when the run's last query came. Three record nodes had lost their disks since its downloads. A node that catches up renews the common lease, which is 90 s at that scale, and an ended lender still waits for it. The rule leaves the lease out. We infer this from the code and the times, and did not see the release |
| `builders`: "BR1/S1/S7 copies are there when the send says so", 2 of 51, and "C8 safe is no better than the disks", 1 of 376 | The rig. The driver looks at a new volunteer's disk only once `network status` has listed it, and both times a record node was paused. The new relay had started about 2 s before each send. The first look at its disk showed exactly the missing lots: eight of one delivery, and two of the other. Our first guess, that the send had counted the relay that garbles, was wrong |

### What the rules cover

This compares the rules' names and the driver with the README and the [promises](../docs/promises.md). The project's other tests cover more.

| Promise | Covered | Not covered |
|---|---|---|
| 1. Three volunteers hold every part, and any two may go | the lots on the disks at each handoff, borrowed ones too, and receives while two relays fail | one volunteer with several relays, power cuts, and packages of several stripes |
| 2. Exactly the files, or an error | the hashes after receives, updates and heals, also in a bucket and as a browser | real browsers, and a failing S3 server |
| 3. A receipt is permanent | each node's answers after old and empty disks, liars and new epochs | power cuts |
| 4. Nodes see no contents, names or keys | a search of the nodes' disks for a mark that is in files, names and titles | keys, traffic and memory |
| 5. Overload drops no finished upload | nothing | all of it, since no network here is full |
| What baton bears | lost holders, and record nodes that lie or are down | churn, the loss of a third or of a region, a shrinking network, collusion and wrong clocks |
| A repeated send, repair, true custody, and changes that exit with 0 | all four | |
| Revoked and withdrawn keys | they get nothing through the commands | that relays refuse a key that bypasses the commands |
| Recipients see no others, a link serves one home, and hooks are true | all three | webhooks and mail |
| A new version's keys decrypt nothing that it has removed | nothing | all of it |
| An update deletes only what it replaces | cut files, also after a kill | the user's own files |
| A killed command resumes | that it ends rightly | how much it transfers twice |
| Every release opens earlier data | f6dab36, under load | older releases |
| The page and the Go package keep the promises too | nothing | all of it |
