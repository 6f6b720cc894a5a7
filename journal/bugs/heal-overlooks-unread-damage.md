# `heal` overlooked damage that nobody had read
- Rows: A10 of the list at bb3da490
- Scripts: none
- Tests: TestHealFindsDamageThatNoAuditHasMet, TestHealDoesNotEndWhileALotsOnlyHoldersHaveNotReadIt
- State: mended
- Cost: a new call. Each `heal` waits while the holders read all their lots of the delivery, which is three minutes for 11 GB on each (reasoned), and takes one more census

A model found it: with one row damaged in every copy of 30 lots, `heal` exited 0. That was then listed as a limit.

**Cause.** A census makes each holder read 8 MiB.

**Fix.** Before it ends, `heal` has each holder scrub the delivery, and takes another census. A relay reads one lot at a time, and repeats a delivery only after ten times as long as it took. So no reader gets over a tenth of its disk's time.

**Not taken.** The healer could download everything, but that is three times the package on its own line.

**Left.** Damage that is newer than a holder's last such reading is unseen during that pause. Relays of bb3da490 don't know the call. A rerun of `send` still samples, since it is meant to be quick.

A tester of the fix cut the healer's line for 3 s during the reading. One failed poll ended the wait, and `heal` exited 0. A holder now gets two minutes of silence, and a warning counts those that were passed over. The script `heal-passes-over-holders-after-a-blip` shows it. After a longer outage `heal` could still exit 0, with that warning.

So the one round of readings became a rule: `heal` ends only when every lot has a holder that has finished reading. That also covers a slow holder, and one that missed the first census. A lot's only holder can now make `heal` wait until its `--timeout`, and exit with 75. It gains nothing by that, since it could as well claim to have finished.
