# A fast clock let a removed deputy's recipient get the next version
- Rows: new
- Scripts: wrong-clock-passes-the-former-deputy-guard
- Tests: TestADeputysAdditionStaysHersInLaterVersions
- State: mended
- Cost: none

A model that tested wrong clocks found it. Version 2 was sent with a clock that was an hour fast, and the deputy was removed within that hour. Version 3 then inherited her recipient.

The guard took a version's recipients as the sender's own if its offer had a later date than the removal. An offer's date comes from the sender's clock.

The record already had the answer: a send appoints exactly those who are deputies then. So the guard now asks whether the version has appointed her, and compares no dates.
That also deleted two special cases, for a repeated removal and for a withdrawal, which has no date. A new field in the version statement was considered, and is not needed.

If commit 9f0f77b let a version inherit a withdrawn deputy's recipient, that version has no appointment either, so the recipient passes for the sender's own.
