# The tests asked for less than the promises
- Rows: T1, T3, T4, T5
- Scripts: none
- Tests: TestReleasedDataOpens, TestReleasedWorkGoesOn, TestReleasedVersionsGoOn, TestUpgradeOfABusyNetworkOfFormat2
- State: partly: the race detector leaves out the record node and the whole networks, and one of the two old failures is still unexplained
- Cost: 18 MB of stored networks, and more minutes of CI

Found by a model that read the journal and CI.

**The release's data.** The program of commit 9f0f77b wrote three archives before any fix landed. One has corrections: a cancelled lender, an update killed in its download, one killed among its renames, and a killed correction whose recipient was then revoked. The archives keep no modification times, so a converter can't lean on those. The first version of one series is cancelled before the archive is made, since otherwise its keep would end a day later and change the test.

**Guards that CI left out.** The 28 long scripts of mended bugs each passed three times at a load of 50 to 170 on 32 cores. Ten that guard against a loss or a wrong answer, and depend on no race, now run in CI.

**The race detector.** One run of the quick tests reported no race in 121 packages. In `internal/role/recordnode` the test program died of a segmentation fault inside Go's runtime, in a fake-time bubble, after two seconds. The manual already had the cure, which we had missed: one thread. CI now runs the detector that way. The record node's tests had used seven minutes of CPU without ending, so they are left out.

**Two tests that failed now and then.** One cut a random link in two, and once in 64 runs the second half began with a dash, and so was a flag. Another reissued a link that inherited a limit of one second, and had to see it unused in that second.

**The independent checker** has its three loosened rules back: for a killed update, a due release and a cancelled lender. It also has wrong clocks, power cuts and a full network now.

**`TestLimitsAndAge`** fails when it is starved: on one core at a load of 320, its far `sent` and `inbox` ran out of time. A starved query [keeps its time limit](starved-list-overruns-its-time.md), so that is still so.

**Not looked into:** a test of a long stall on real disks.

**The check after the fixes.** A model that wrote none of them ran 20,523 commands on 693 deliveries under faults, the last 4,820 at commit ef5abce6. It saw no lost delivery, wrong byte, lost receipt or leak. That last run still broke 15 checks: nine for the size 0 of a send that has only begun, two for a correction that expires during its send, two for slow corrections whose cause is unknown, one for a slow `sent`, and one for a removed deputy's exit code 1. It judged the lab's own rule for that exit code looser than before.

**The last loosened rules.** The lab's checker has its rule for that exit code back, and [the program meets it](edit-in-effect-called-a-failure.md). The release model's nodes sign expiries in the races of loans again; an expiry just doesn't count there as a release.
The independent checker already failed for a slow list and an unfinished correction. It now also fails for a version with size 0, for a list without any verdict on a sound network, and for a correction that takes over 45 s while only relays fail.
Three runs of 2,102 commands, at a load of about 300 on 32 cores, broke two of these: two sizes of 0, and two lists that took 17 and 18 s. All 17 corrections were in time. The rule for verdicts never met its case, since some fault was always under way.

**The check after the second group of fixes.** Another model ran 10,136 commands on 378 deliveries under faults, at commit c29c5e3c on an overloaded machine. It saw no lost data, wrong byte, older record or plaintext. But only two of its eleven runs were clean: eight corrections had not ended after 150 s, six lists were late, [one verdict was a false `lost`](silent-relays-give-lost.md), and twice a clock that jumped put `collected` after `signed` in the log.

**Under Wine,** the tests of `internal/files/dest` once passed Go's default limit of ten minutes on busy cores, while still making progress. They now get 25, within the 30 that every long package has.
