# A holder that was busy for a moment counted as no copy
- Rows: new
- Scripts: none
- Tests: TestAHolderThatIsBusyForAMomentStillCounts
- State: mended
- Cost: a holder that stays busy takes a second longer to judge, and its keepers try it six times, as they do one that is busy for audits

A model found it by reading the check that a holder serves what it signs for. With a front that refuses one request of each relay as busy, `custody` of a sound delivery never said `safe`.

The check turned every refusal into plain text, so that none could pass for "I hold nothing". Busy was lost with the rest, and keepers weighed it as silence.
It now asks twice more, half a second apart, and then hands Busy on. A holder that stays busy is still no copy in a verdict, since a recipient could not fetch from it.
