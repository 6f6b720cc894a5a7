# Fault runs and searches after the fixes

A model that wrote neither the checker nor the fixes before it checked both, and ran the [fault runs](fault-testing.md) and the three searches again.

## The runs

Seeds 91001 to 91060 were chosen beforehand, and each ran once on what was then the newest commit. **No one commit has had all 60.** 52 passed, of which 91027 at its second start, and eight broke a rule.
A seed that failed ran again only once its cause was mended. The five old seeds passed early and late. The machine's 32 cores were shared, at a load of 100 to 450; from 91014 on the runs had 12 of them, shared too. Seeds 91016 to 91030 ran two at a time.
A `+` marks a commit with one or two of this page's changes on top. Two runs were stopped in their first seconds to move to a newer commit (91039, and 91003 at ac8c43c). Seed 51015 has [its own page](bugs/jam-excused-a-standstill.md).

| Seed | What broke | Cause |
|---|---|---|
| 91003 | A send stood at 100% for 59 s beside two liars | [A jam excused a standstill](bugs/jam-excused-a-standstill.md). Mended |
| 91012 | `baton ui` died of a nil pointer after a handoff | [A dismissed holder](bugs/dismissed-holder-panics.md). Mended |
| 91018 | A ruined delivery's receive waited for a relay that had refused | [Inputs failed unasked](bugs/inputs-failed-unasked.md). Mended. A `status` also gave up, as in the next row |
| 91019, 91037, 91040 | `status --node` gave up beside a quorum, or `inbox` took 16 s | The machine. In those seconds the median of all `status` commands was 5 to 8.5 s, against 0.5 s at the end of the same runs, and no record node had a passing fault. That is inferred, **not mended and not run again**. 91040 came after 967d343's fixes to queries |
| 91029 | `custody` exited 75 among silent holders | It dropped its verdict when the query's time ended. Mended in d925be3; the test is `TestCustodyGivesAVerdictThoughTheRecordCameLate` |
| 91046 | `custody` said `safe` of a copy whose checksum differed | The lab. Its checksum covered a file's padding, which healing leaves as it is. That is inferred, as the disks were not kept. The census now sums only the pieces |

| Seed | Commit | Result | Later commit | Result |
|---|---|---|---|---|
| 51024 | 6bd3696 | passed | ac37a8c | passed |
| 62039 | 6bd3696 | passed | ac37a8c | passed |
| 62103 | 6bd3696 | passed |  |  |
| 62103 with `--replace` | 6bd3696 | passed | ac37a8c | passed |
| 63001 | 6bd3696 | passed | ac37a8c | passed |
| 63023 | 6bd3696 | passed | ac37a8c | passed |
| 91001 | 6bd3696 | passed |  |  |
| 91002 | 6bd3696 | passed |  |  |
| 91003 | 6bd3696 | **grudge, hang** | 4b10b19 | passed |
| 91004 | 6bd3696 | passed |  |  |
| 91005 | 6bd3696 | passed |  |  |
| 91006 | 6bd3696 | passed |  |  |
| 91007 | 6bd3696 | passed |  |  |
| 91008 | 6bd3696 | passed |  |  |
| 91009 | 6bd3696 | passed |  |  |
| 91010 | 6bd3696 | passed |  |  |
| 91011 | 6bd3696 | passed |  |  |
| 91012 | 6bd3696 | **exit-code, hang, lost** | 4b10b19 | passed |
| 91013 | 6bd3696 | passed |  |  |
| 91014 | 6bd3696 | passed |  |  |
| 91015 | 6bd3696 | passed |  |  |
| 91016 | db281af+ | passed |  |  |
| 91017 | db281af+ | passed |  |  |
| 91018 | db281af+ | **exit-code, silent** | 4b10b19 | passed |
| 91019 | db281af+ | **hang, silent** |  |  |
| 91020 | db281af+ | passed |  |  |
| 91021 | db281af+ | passed |  |  |
| 91022 | db281af+ | passed |  |  |
| 91023 | db281af+ | passed |  |  |
| 91024 | db281af+ | passed |  |  |
| 91025 | db281af+ | passed |  |  |
| 91026 | db281af+ | passed |  |  |
| 91027 | db281af+ | no result: the shared disk was full | f6548b0+ | passed |
| 91028 | db281af+ | passed |  |  |
| 91029 | db281af+ | **silent** | 4b10b19 | passed |
| 91030 | db281af+ | passed |  |  |
| 91031 | f6548b0+ | passed |  |  |
| 91032 | f6548b0+ | passed |  |  |
| 91033 | f6548b0+ | passed |  |  |
| 91034 | f6548b0+ | passed |  |  |
| 91035 | f6548b0+ | passed |  |  |
| 91036 | f6548b0+ | passed |  |  |
| 91037 | f6548b0+ | **hang** |  |  |
| 91038 | f6548b0+ | passed |  |  |
| 91039 | ac8c43c | passed |  |  |
| 91040 | ac8c43c | **silent** |  |  |
| 91041 | ac8c43c | passed |  |  |
| 91042 | ac8c43c | passed |  |  |
| 91043 | ac8c43c | passed |  |  |
| 91044 | ac8c43c | passed |  |  |
| 91045 | ac8c43c | passed |  |  |
| 91046 | ac8c43c | **verdict** | 4b10b19 | passed |
| 91047 | ac8c43c | passed |  |  |
| 91048 | ac8c43c | passed |  |  |
| 91049 | ac8c43c | passed |  |  |
| 91050 | 4b10b19 | passed |  |  |
| 91051 | 4b10b19 | passed |  |  |
| 91052 | 4b10b19 | passed |  |  |
| 91053 | 4b10b19 | passed |  |  |
| 91054 | 4b10b19 | passed |  |  |
| 91055 | 4b10b19 | passed |  |  |
| 91056 | 4b10b19 | passed |  |  |
| 91057 | 4b10b19 | passed |  |  |
| 91058 | 4b10b19 | passed |  |  |
| 91059 | 4b10b19 | passed |  |  |
| 91060 | 4b10b19 | passed |  |  |

The checker became stricter meanwhile, as below. The kept histories were judged again by the last one: 91006, 91022 and 91038 then break `verdict`, but their checksums include padding and their relays read only one lot, so that decides nothing.
Only the runs from 4b10b19 on test flipped bits truly.

## Two faults that were blamed on the lab

- **Seed 62103.** The page's client repeated a send as a new form after `expire`, which is refused. Commit 6bd3696 made the lab change the terms only after that repeat, which took the race out of the workload. The race is back. The checker allows that one refusal only if an `expire` of that delivery had begun, and requires it if one had exited 0 before the form was posted.
- **Seed 63001.** The rule `silent` was right, and [the page was wrong](bugs/page-receive-needs-title.md).

## The checker's excuses

| Excuse | Verdict |
|---|---|
| `status`, `sent` and `inbox` may be two minutes old | Right, and kept. It is the manual's figure, and `custody` and `send` get none of it. Above 12 holders `status` rests on the keepers' word, so a rule with no lag would ask more than is promised. The 16 runs at 4b10b19 pass with none. |
| A copy counts even with a flipped bit | **Gone.** Removing it led to a bug: `custody` said `safe` of 3 MB with one lot damaged in every copy (`one-damaged-lot-called-safe`, mended in 60470e7). |
| The page and Go get 30 s for a query | **Gone.** They get 15 s. Only a verdict across an outage of the record nodes gets 9 s more, since it is two steps with a documented time each. |
| The page's receive may give up with 75 | Right, and kept. Its form reads the record before anything is queued, so nothing has begun, and the dialog says why. `silent` allows that only without a quorum. |
| A ruined delivery's receive may time out | Right, and kept. A relay that is gone but not withdrawn may return, so the receive must wait, and the lab gives it `--timeout`. It must name that relay and leave no file. The rule missed an address at the end of a line, and now reads it. |
| Who has what: a second link's release may beat its download | Already gone. |
| Who has what: a step that races a release is undecided | Narrowed. An edit that exits 0 must be in effect, and the story goes on. A failed edit, a cancel or a rerun fits either order, so that rest is right. None of the last 955 stories ended so. |

## Tests that had been changed

| Test | Verdict |
|---|---|
| `closedBefore` | **Looser.** It allowed a reopening beside a good signer in a revoked reader's slice, in any delivery with a link or team, and after a receive that had not signed. It now goes by the history, and two new planted stories fail the old rule. |
| Who has what, `mayBeFetched` | **Looser.** It gave up after 6 s wherever a download might hold the data. It now waits that hold out, and the data must go. |
| Who has what, `sees` | Wrong: it showed a former teammate's seat in a new team of the same name (seed 920303729). The program rightly shows that one as revoked. |
| `TestRelaysBehindHomeRouters` | It left to arithmetic that the homes hold lots, beside three new relays with no room. It now asserts that. |
| `TestALyingKeeperPassesCallsOnAsAMiddleRelay` | As strict: it asserts that the outbound-only relay holds every lot, and every middle relay lies. |
| `TestRoomIsHeldOnTheRelaysOfARestrictedOffer` | Its one line was reversed, not loosened, and rightly: the old rule let one user close admission. It was the only check that other offers [don't starve a restricted one](bugs/large-offers-starve.md), which `TestOffersForAnyRelayDoNotStarveARestrictedOne` now is. |

## The searches

| Search | Commit | Result |
|---|---|---|
| Merges | 0cd4c06 | Failed after 317 stories: [a forbidden region](bugs/invite-key-limits.md). The 15 stories at the limits passed |
| | 60470e7 | 3,800 stories passed, in 30 minutes |
| Who has what | 0cd4c06 | 306 stories; three failed by the model's `sees` |
| | 60470e7 | 500 stories; one found [exit 5 after the release](bugs/in-the-way-after-the-release.md) |
| | d07acaf | 455 stories passed, in 15 minutes |
| Limits, `-full -years 0.1` | 0cd4c06 | Failed: [`network invites` and `withdraw`](bugs/operator-acts-on-old-notes.md) followed the age, and [`inbox` left 278 of 1,024 unjudged](bugs/long-list-shares-one-deadline.md) |
| | f6548b0+ | Passed, in 33 minutes. `network invites` touched 1,871 kB of a store where 1,926 are allowed. Ten years were not run: they need 150 GB |
| `seeded random` | 78d3c32 | Seeds 3500 to 3999 passed |

Seed 3876 was the model's fault, as was thought. A link that became faster kept the finishing times of packets that were queued at 266 bit/s. It now works its queue off at the new rate.

## Again, all on commit 8591c22

Each seed ran once, on ten cores that the searches and other work shared, with the machine's load at 70 to 460.

| Seeds | At a time | Passed | Broke a rule |
|---|---|---|---|
| 91019, 91037, 91040, and the six of the list of known bugs | two | 91040, 51024 | 91019, 91037, 51015, 62039, 62103, 63001, 63023 |
| 92001 to 92021 | two | 92014, 92015 | the other 19 |
| 92022 to 92060 | one | 38 | 92048 |

Two at a time was too many for those cores. The rules were `silent` (1,909 times), `hang` (258) and `grudge` (4), and none about data or answers. Nearly all are [queries on starved record nodes](bugs/queries-give-up.md#starved-record-nodes), which were mended later.
The others are a link's claim in 92003, and two sends in 51015, which a rerun finished once the crowd had gone. Those sends still advanced among four lying relays of eight, with pauses of up to 33 s. That starvation caused this too is only inferred.

Seven of the first row ran once more, one at a time and on later commits, to tell the load from the seed. That mends nothing. Six passed, and in 51015 two queries broke a rule, but no send.
Seed 62103 had first shown a new fault in between: after commit 910c32a a relay refused an older copy of its own disk. Commit 6fd735a mended that.
Seeds 93001 to 93004 then passed on commit 49263e3, and 93005 to 93016 on b169081, one at a time and at a load of 50 to 80.

| Search | Result |
|---|---|
| Merges, 10 minutes each | 75 small stories and 2 at the limits passed |
| Who has what | Seed 497554988 passed, and 330 new stories in 30 minutes |
| `seeded random --twice` | Seed 3876 passed, and 92001 to 92500 |
| Limits, `-full` | Ten years need 150 GB, which the machine lacks. A run with one year was stopped when the shared disk ran low. One with half a year was stopped after 50 minutes and 13 GB, before it had judged anything. **So there is no result** |
