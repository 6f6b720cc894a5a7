# A late copy was ordered again from the same busy holders
- Rows: A2 of the list at bb3da490
- Scripts: none
- Tests: TestACopyFromBusyHoldersIsOrderedOnce, TestALateCopyFromIdleHoldersIsOrderedAgain
- State: mended
- Cost: a relay that stalls gets the longer wait too. With 2 stallers among 40, 26 lots lost their last copy in two days, against 17, and no delivery was lost

A model found it in the simulator. After a burst of departures among 27 relays, 721 urgent copies were under way for about 130 lots, and repair moved only 0.4 of the uplinks.

**Cause.** A keeper waited as long as one lot takes at 512 KB/s, which is 6 to 13 minutes. After a burst, a holder's queue is an hour long. The keeper blamed the relay that fetched and ordered another, and the other keepers joined as their trust ran out. All read from the same holder.

**Fix.** A keeper also waits as long as half of the holders' uplinks need for their backlog. It takes the backlog to be the share of their bytes that is short in this stripe, so a calm network adds next to nothing. With copies that take an hour, each lost copy was ordered 19.5 times, and is now ordered once.

**Not taken.** These ran among 27 relays at a fixed load of 3 hours of their uplinks, where the old rule lost in 3 runs of 3, and this one in none.

| Rule | Runs that lose, of 3 |
|---|---|
| Three times the wait | 1 |
| Eight times the wait, which also slows a calm network | 0 |
| Double the wait after each failure | 3 |
| Don't avoid a late relay | 3 |
| Add a tenth, or a third, of the time for all that the holders store, whatever is short | 1, 0 |
| The relay asks again whether its copy is needed while it runs | 2 |
