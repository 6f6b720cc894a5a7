# `doctor` passed a withdrawn relay at rest if it had been restored
- Rows: new
- Scripts: doctor-passes-a-restored-withdrawn-relay
- Tests: TestDoctorFailsAWithdrawnRelayAtRest
- State: mended
- Cost: the words of one refusal are now part of the protocol

Found by a model that tested the fix in doctor-passes-a-withdrawn-relay-at-rest.md on a restored relay. `doctor` exited 0.

That fix guessed that a relay with no saved roster is new, and a backup has no roster. The guess is gone: the record nodes' refusal says that the invite is withdrawn, and that decides. The reason's words are compared, since released nodes refuse a stranger with the same code.
