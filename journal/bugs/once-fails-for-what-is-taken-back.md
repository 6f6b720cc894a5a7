# `watch --once` failed for what the sender took back as it ran
- Rows: new
- Scripts: none
- Tests: TestOnceDoesNotFailForWhatIsTakenBackWhileItFetchesAnother, TestOnceMissesNothingThatIsTakenBackAsItRuns
- State: mended
- Cost: one more read of the record after a refusal

A model that tested the commands found it. A delivery that was cancelled or revoked after the first look made the watch exit 3, with no `ended` event, and its partial data stayed.
A watch leaves a first refusal to its next look, which `--once` never makes. It now reads that one delivery again. A whole second look would announce new deliveries that it does not fetch.
