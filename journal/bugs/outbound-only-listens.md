# An outbound-only relay took calls at a named address
- Rows: B15
- Scripts: none
- Tests: TestAnOutboundOnlyRelayTakesNoCallAtANamedAddress
- State: mended
- Cost: none

**Found** by a model that tested the guards. Only a `--listen` with no host was narrowed to loopback. The relay now hangs up on other machines, with the listener that a resting one already had.
