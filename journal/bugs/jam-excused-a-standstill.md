# Two withholding relays stopped a send for a minute at a time
- Rows: K1
- Scripts: withholders-stall-send
- Tests: TestLongWaitsExcuseNoStandstill
- State: mended
- Cost: in a true jam, a sender that gains nothing for 10 s feeds or replaces holders of up to eight lots

**Found** by the fault runs, seeds 51015 and 91003. It took a passing fault before the withholding, which is why earlier tries with withholders alone showed nothing.

**Cause.** Waits of 7 s that had ended were taken for a jam, whose patience is six times the usual wait, up to a minute. Each round of feeding then waited that long, with the sender's link idle.

**Fix.** In a jam something arrives all the time. So queues excuse nothing once the whole upload has stood still for 10 s. That is the one rule of commit b567e40's rewrite that this bug needs.
Among withholders a send still goes in rounds of 10 s.

**Wrong guess.** Pausing the sound relays in turn did not repeat it, since the sender then takes them for down. Cutting them off from each other does.
