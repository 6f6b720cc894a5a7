# Putting a slow clock right ended a waiting receive
- Rows: new
- Scripts: clock-step-ends-a-waiting-receive
- Tests: TestAStepOfTheClockIsNoTimeOfWaiting
- State: mended
- Cost: a computer's sleep no longer counts toward the three days

Found by a model that set a clock over three days on while a receive waited for relays. The receive exited 75 within seconds, with "gave up after 72h".

A machine's time takes a step forward for a sleep, which is safe for evidence, and the wait was measured by that time. A waiting download is stepped several times a second, so a gap of over a minute is now left out of the wait. The tester's idea was the monotonic clock, but a machine reads no clock of its own, so that seeded runs replay.
