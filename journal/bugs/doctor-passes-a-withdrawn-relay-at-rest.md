# `doctor` passed a withdrawn relay while it rested
- Rows: new
- Scripts: doctor-passes-a-withdrawn-relay-at-rest
- Tests: TestDoctorFailsAWithdrawnRelayAtRest
- State: mended
- Cost: none

Found by a model that withdrew a relay outside its `--hours`. `doctor` exited 0, with the hint that a new relay joins once its hours begin.

That excuse was made for any resting relay that the record nodes turn away. It is no longer made if they say that the invite is withdrawn.

The first test passed without the fix, because it ran `doctor` in the very moment of the withdrawal. The nodes then still showed the roster, and `doctor` failed in another way. The size of the network was blamed first, wrongly. The test now waits a minute.
