# An upload link for a misspelt region drew no warning
- Rows: new
- Scripts: upload-link-for-a-misspelt-region-is-open
- Tests: TestALinkForARegionWithNoRelayDrawsAWarning
- State: mended
- Cost: one more fetch of the roster for a restricted link

A model found it while testing, and 9f0f77b has it too. `send` compared its lists with the roster and `request` did not, so only the house learned that the link could not deliver. `request` now makes the same comparison, and warns as `send` does. It does not refuse, since a link may be made weeks before its relays are up.
