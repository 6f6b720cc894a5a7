# A second reading of the tests that replaced 200 scripts

Go tests replaced 200 scripts of `scripts/bugs` between commits d6f08b78 and d004e836. A model that wrote none of those tests
read each beside its script, put some of the bugs back, and repeated the tests. Two of the scripts were deleted because
older tests covered them, and those two older tests were not read.

## Putting the bugs back

The model made 31 changes to the product: 16 reverted a fix's commit, and 15 disabled one guard. This is no random sample.
It has the fixes that still reverted cleanly, and the tests that looked as if they might need real timing.
In 28 cases the test failed at its first run. These three did not:

| Bug | Why the test passed | What was done |
|---|---|---|
| [A send takes back unlisted holders](bugs/unlisted-holders-come-back.md) | The test was weaker than its script, which showed the bug at once. At the default delays of the network in memory, the test passed 5 of 5 runs. | It now sends at several shorter delays. With ten delays it failed 5 of 5 runs, always within the first three, so it keeps six. |
| [Replaced lots stay charged](bugs/replaced-lots-stay-charged.md) | The script passed too, so nothing guarded the fix. The reason was not found. | A new test of the upload machine fails without the fix. |
| A send counts an open port that it has found down | A later fix calls the ports before the certificate, and covers this case too. | Nothing. The test fails without that later fix. |

Two guesses about the first bug were wrong. Shuffling the order in which the record nodes answer showed it in 0 of 3 runs, and
one short delay with eight sends showed it in 1 of 4. Reading had not raised a doubt about that test, so others outside the sample may be as weak.
A test in fake time meets only the timings that it asks for.

## Found by reading

- Three tests skipped where their scripts had failed for lack of a result: without `chattr`, extended attributes or a folder's lock. They now fail in CI.
- The test of restarted relays only checked that the revoked recipient had no file. It now also sees the relays refuse him.
- The test of a removed contact took any usage error. It now wants the contact's name.

## Other replaced tests

| Test | Verdict |
|---|---|
| `TestALotThatStaysShortCostsAWaitAndItsStripe` and `TestASendHasABorrowedLotCopiedWithoutWaitingForTheKeepers` | They keep their limits, and try three kinds of lot instead of one. Both fail if only the lots with borrowed pieces count. |
| `TestEverythingIsUploadedAfterThreeTriesToBorrow` | It replaced nothing, and wants exactly three tries. It was only read. |
| `TestARecipientsRowsFollowTheRecordAndTheDisk` | It waits for the same count, and then checks the file again. A wrong count would pass only if the list showed the right one for a moment. |
| `demo-hangup-leaves-nodes` | The signal and the check are the same, and the signal now meets a running demo. |
| `unused-withdraws-those-who-join` | Its added wait made the race with the first join impossible, but left that with the other eleven. The Go test that replaced it is stricter, since it fails unless the withdrawal falls among the joins. |

## Repeats

Each of the 104 new tests ran alone, as of d004e836, with `GOMAXPROCS` of 1, 2, 4 and 16 in turn. The machine's 32 cores had a load of up to 250.
The 84 cheaper tests ran 30 times, and the other 20 ran ten times. None of the 2,720 runs failed or hung. So few repeats can't rule out a failure in one run of 200.

## The scripts that are left

At commit 6c2b5c27 there are 120, and CI leaves out the 29 in `long.txt`. With a program that always fails in the place of `baton`, none of the 120 passed.

Judged by their first lines and the tools that they call, 20 need no mount, firewall, signal or old build.
Thirteen of those need real processes for another reason, such as a limit on open files, another user or `strace`. These seven could be Go tests, though most race a write to a real file:
`invites-outgrow-their-limit`, `revoke-says-no-key-yet-files-arrive`, `two-receives-sign-a-mixture`, `hash-list-of-other-bytes`, `merge-signs-changed-file`, `open-writer-signed-for` and `small-file-tagger`.
