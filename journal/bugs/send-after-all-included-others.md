# "Send after all" also sent to people whom it had not named
- Rows: new
- Scripts: send-after-all-includes-whom-it-did-not-name, second-tab-widens-send-after-all
- Tests: TestSendAfterAllIsOnlyForThoseWhomTheRowNamed, TestAnotherTabDoesNotWidenSendAfterAll
- State: mended
- Cost: one more field in Go, `SendOptions.Despite`; a row that failed in an earlier release asks once more

A model found it while it tested the page. A row had failed because Carol was revoked. Bob was then revoked too, and the button sent him the files, since it set `Again`, which overrides every revocation.

The row now keeps whom its refusal named, and the send overrides only their revocations. Anyone else fails the row again, by name. The button no longer overrides a missing drive either.

We first meant to compare the names in the page, and then to set `Again`. But a correction has two checks, and the first refusal hides the second; `Again` also changes whom it inherits. So the sender compares them.

At first the consent was for the row's last refusal. If another tab resumed the row while the dialog was open, that named Bob too, and he got the files. Now the page sends back the error that it showed, and the server applies a remedy only to that error. "Replace them", "Add beside" and "Make a second delivery" had the same gap until the page's next update, and follow the same rule.
