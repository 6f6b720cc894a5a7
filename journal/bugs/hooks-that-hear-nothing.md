# A slow webhook, and a second function, never took their events
- Rows: none
- Scripts: none
- Tests: TestASlowWebhookGetsLongerToAnswer, TestEachFunctionThatWaitsHearsAll
- State: mended
- Cost: a `Wait` whose function is renamed, or that spans the upgrade, tells its events again, under the same ids

Both were leads of a model that tested hooks.

A webhook that needed over 30 s was posted to for ever, and held up every later event. Its time now doubles whenever it runs out, up to 32 minutes.

What a wait has told was kept by its program and its webhook, so a second `Wait` with another function was told nothing. The function's name now counts too.
Two closures of one function are still one hook: nothing else tells them apart across runs.
