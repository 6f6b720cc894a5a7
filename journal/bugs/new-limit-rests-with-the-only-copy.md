# A new monthly limit or new hours make a relay rest at once, with no handing on and no warning
- Rows: none (found after bb3da490)
- Scripts: new-limit-rests-with-the-only-copy
- Tests: TestNewTermsThatLeaveNoTimeOrTrafficLetARelayHandItsLotsOnOnce, TestAGraceAllowsNothingThatNeitherTermsDo
- State: mended, but for a change of time zone alone, or one made with the upgrade
- Cost: once after a change, a relay may work outside its new hours or beyond its new limit. `traffic.json` has two more fields

A model found it as a tester, and this is its note.

**Harm:** loss until the rest ends (up to 31 days for a limit). **Takes:** plain use, the manual's own example `relay set --monthly-limit 2TB --hours 22-8`. With three copies it is one departure for each relay, so it takes `--copies 1`, or holders that do so together (a studio's servers).
**Promise:** O2 ("Before its hours or its monthly limit run out, the relay copies its lots to other relays").

**Steps.** A relay has moved over 100 MB this month, and holds the only copy of a delivery. Three relays are empty. Its volunteer runs `relay set --monthly-limit 100MB` and restarts it. (`HOURS=1`: she sets night hours by day.)

**Result.** `relay set` exits 0 and says only "The change takes effect when the relay next starts". The log goes straight to "resting". The delivery is `lost`, and a recipient gets nothing. `relay drain` can't help, since a resting relay drains when its rest ends (reasoned). With a limit just above the traffic (`CONTROL=1`) all lots are handed on. Seeing one's traffic is the usual reason to set a limit below it.

**Cause.** `relaySetCommand` (`cli/operate/relay.go`) warns of a capacity below what is held, but does not judge the new terms. `relay.judge` (`role/relay/shifts.go`) then goes from no state to `Resting`, skipping `Leaving`.

**Rule.** Terms that would rest a relay that holds lots either allow one handing on first, or `relay set` says that none will happen, and to drain before.

**Fix.** The relay saves the terms of each start beside its traffic. When they differ, it gets an `allowance.Grace`: the usual reserve of traffic, and ten minutes plus twice the time for its lots, cut to what the earlier terms allowed. While that lasts, it leaves where it would rest. The grace is saved, so a restart neither ends nor renews it. It also covers terms that leave a little, but too little. `relay set` says so.

**Not taken.** A warning alone saves no lot, and the container's flags never pass through `relay set`. To hand on at every start outside the hours would break hours that never changed. To end the grace when nobody seems able to take the lots would let a blip at the start cost the only copy.

**Left.** A relay that has never run this release has no saved terms, so its first start counts as no change. Taking it for one would break the limit of every resting relay at the upgrade. The time zone is not saved.

**Tests that changed.** Five tests gave a relay with lots new hours in order to make it rest at once. They now delete its `traffic.json` first, so that the hours are not new, and assert what they did before: `TestAReceiveKeepsTheDataWhileTheLastHolderRests`, `TestAReceiveWaitsForHoldersThatRest`, `TestARestingRelayDoesNotGiveWayToACopyOfItself`, and the scripts `disk-unmounted-when-a-rest-ends` and `shift-begins-without-lots-disk`. The fault runs do the same, so that their rests stay as sudden as they were.
