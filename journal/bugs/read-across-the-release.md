# A read that ran across the release lacked the last receipt
- Rows: A18
- Scripts: release-seen-without-receipt
- Tests: TestAReadAcrossTheReleaseHasWhatLedToIt
- State: mended
- Cost: One more round trip for a read in the moments after a release.

**Found by** fault seed 63001, and without a liar by a model that checked clients' histories.

**How it showed.** A recipient who had signed was shown as `revoked`, or the delivery as `expired`.

**Cause.** A read is a union of views from different moments. Three nodes answered before the last receipt. A fourth answered after the release, and had the votes but had missed the receipt. No node ever held that union.

**Fix.** Read again unless n-q+f+1 views hold the release, or it was known before the read. With so many, one is an honest voter's, which holds whatever made it vote. A second read begins after the votes, so its quorum meets such a voter in any case.
`status --node` checks the same, and asks that node once more.

| Not taken | Why |
|---|---|
| Sending the receipts with the votes | It binds no liar. |
| Taking votes for `delivered` as proof of it | The recipient would still show as revoked, and votes of mixed reasons prove nothing. |
| Ignoring a release that too few views hold | A later read could show less than an earlier one. |

A first version read again for as long as a slice's state was in doubt, which a liar could have kept up for ever. A party and a lying node who work together can still time a proof in this way; any other party's proof shows the receipt.
