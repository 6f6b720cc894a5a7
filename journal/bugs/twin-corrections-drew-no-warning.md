# Two corrections that ended together drew no warning
- Rows: new
- Scripts: twin-corrections-draw-no-warning
- Tests: TestOfTwoCorrectionsThatEndTogetherOneWarns
- State: mended
- Cost: one more read at the end of a correction; both sends may warn

A model found it while testing, and 9f0f77b has it too. Each send looked for a rival before it marked the earlier version as replaced, so both could see none. A send now writes its mark first and looks afterwards, as a revocation does.
