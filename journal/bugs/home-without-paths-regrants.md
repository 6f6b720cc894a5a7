# A restored or upgraded home sent to someone whom it had revoked
- Rows: B6
- Scripts: restored-home-regrants, old-named-send-regrants
- Tests: TestAHomeWithoutItsJournalsStillRefusesTheRevoked, TestRevocationsOfTheLastReleaseHold
- State: mended
- Cost: every new send and dry run with recipients first lists the key's deliveries, which is one round trip and 32 bytes for each from each node. Such a home needs one `--again` for each revoked person, even for other files

Models that tested backups and upgrades found it. The same send exited 0, and the revoked member received.

The check went by the home's journals. A backup has none, and those of b613c1b have no paths, for which three guesses by names and times had been added. Where the home knew nothing, it went on.

The record nodes' list now shows which deliveries the home knows no paths of. Whoever is revoked in one is refused, until an `--again` for that person is noted.
The guesses stay. Without them, one `--again` for other files would also open the files that an old journal does give away.

Putting the journals in the backup was rejected. A journal without its hashes looks like an upload that has sent nothing, and a backup that is older than the send, or a second computer, would still know nothing.

The first fix wrote one synced note for each of the key's ended deliveries, in every home that lacked their journals. `TestSendResumesOrStartsAnew` cuts the power at each write in turn, in ever new homes, so it never reached the last write. A delivery that had ended with nobody revoked now needs no note, and the test is unchanged.
