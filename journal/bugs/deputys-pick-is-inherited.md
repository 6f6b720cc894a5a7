# A former deputy's recipient got the correction
- Rows: B5
- Scripts: deputy-remove-misses-carried-over, resumed-correction-keeps-former-deputys-pick, withdrawn-deputys-pick-gets-the-correction
- Tests: TestADeputysAdditionStaysHersInLaterVersions, TestWhoHasWhichVersionWithADeputy
- State: mended
- Cost: up to six more queries for a correction of a sender who has had deputies. `deputy remove` reads each live delivery's other versions

Models that tested the release found it. `deputy remove` said that she had added nobody, while her recipient could fetch the correction. A resumed correction, and one after the operator had withdrawn her, inherited that recipient too.

A send names its heirs with the sender's key, so the new record does not show who had added them. Only the start of a correction walked the earlier versions, and only for removed deputies.

`Series.AddedBy` now answers for `deputy remove`, for the start of a send, and for its looks before the naming and the handoff. A send that has begun revokes such an heir and says so. Refusing would have left the heir named, and able to collect the key.

The first fix still compared dates, [which was wrong](wrong-clock-passes-the-deputy-guard.md).
