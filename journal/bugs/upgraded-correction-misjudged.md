# A correction of 9f0f77b was finished with a weak link, or without someone whom it named
- Rows: new
- Scripts: upgraded-rerun-gives-a-link-no-passphrase, upgrade-revokes-whom-a-second-again-let-in
- Tests: TestARerunOfAReleasesCorrectionGuardsItsLinksAndKeepsWhomAgainLetIn
- State: mended
- Cost: such a rerun exits with 2 until the sender cancels the upload, or accepts its links with a flag

A model found both by killing a correction under 9f0f77b and running it again after the upgrade.

That release let a link that the command named inherit no passphrase or time limit. The rerun took the terms from the journal, and was the first to show the link. It now compares them with the earlier versions' links, and refuses. It can't mend the link, since a rerun makes no edit.

That release also noted only some of the revocations that `--again` overrode, so the rerun took the others for new and revoked those people. [Two](upgrade-during-a-correction.md) [earlier](upgrade-revokes-a-pardoned-team.md) fixes had trusted that note. The kinds that it omits now count as overridden if they are dated before the offer. We did not go by the date for all kinds, since one that was made while the files were compared must still hold.
