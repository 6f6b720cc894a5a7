# A verdict says what was checked

## The problem

`safe` was read as "every byte is sound", which no query can know. One of 384 holders of 6 TB has 51 GB, and needs five minutes to read it. [Three scripts](bugs/signature-counts-as-source.md) showed a verdict that was better than the facts:

- damage on a disk that can't be read within a query;
- a relay that passes audits and refuses downloads;
- liars who refuse the record nodes' audits as old relays do, so that their own word as keepers stood in.

## Damage

| Option | Cost | Gives |
|---|---|---|
| Read on for 4 s, as b613c1b did | up to 4 s a query, and 4 s of every asked holder's disk | certainty where a disk is through in that time, and the same word `safe` where it is not |
| Never say `safe` of a large delivery | the word is useless for the main job | nothing false |
| Say what the verdict rests on | about 20 bytes an answer, and a time for each lot | nothing false, at any size |

Every verdict now comes with the copies that are signed for, the holders that were sampled, and the age of the oldest full read among those. The reading on is gone. The first 8 MiB stay, since they find a stalled disk and cover a small delivery whole.

Deleting the reading on went too far at first. The 8 MiB were also cut off after one second, so one stall of a busy disk ended the look after a few rows, which b613c1b had already mended once.
The script `one-damaged-lot-called-safe` then said `safe` in one CI run of seven. Its log does not show the stall, but it is the only way that we found for the look to end early.
Now a look that is cut off keeps its place and says so, and the user asks again for up to 4 s. It still never reads more than 8 MiB.
Simply dropping the limit of a second was rejected: an asker gives up after 2 s, so a spinning disk with a hundred small lots would have counted as silent.
The script is now a test in fake time, and two smaller tests have the slow disk.

The first plan took the age from the scrub's position, which was on disk already. That was wrong twice: a lot stored a minute ago would be up to a day old, and a scrub that skips rounds after an outage would claim reads that it never made.
So each lot's time is in the [list of signed lots](signed-lots.md). A lot that an earlier release stored has none until its first scrub, and the verdict says so.

### Overdue holders

A holder whose scrub does not get to a lot is no copy. The danger is that many become so at once.

| Cause | What keeps it from a storm |
|---|---|
| An upgrade, after which no lot has a time | Only running time counts, so every relay has two days |
| An outage or a restart | The same. The verdict still shows the true age |
| A clock that jumps | Running time is by the monotonic clock |
| A large slow disk | The allowance is two rounds at 10 MB/s, if that is longer: 12 days for 5 TB |
| A relay that is not upgraded | It reports no age, and counts as before |

The relay judges this itself, and answers as one that drains. Every release takes that for a source that is no copy, so keepers, menders, drains and the roll call needed no new rule, and overdue holders can make a delivery `short` but never `lost`.
Letting the asker judge by the age was rejected: it knows neither the disk nor the uptime, and a liar can report any age either way.

The price is that a relay which restarts every day is never overdue. Its age shows all the same.

## A holder that refuses downloads

Only a recipient sees this. After two minutes of nothing but refusals from a holder, four at least, it tells the keepers. They count that holder's lots as sources and no copies for an hour, which orders each once more.

A recipient's word is a claim, and the first idea, "once for each holder", does not bound it: a recipient could accuse each new holder in turn until every relay had every lot.
So a lot also has only one accused holder at a time, and no claim takes it past k+1 copies. In a test that accuses all 40 relays every five minutes for four hours, none has more. The extra copies are surplus after the hour.

A mender audits the holders itself, and the liar passes that. It therefore leaves out one holder whom most keepers name. A signed statement of the recipient's would prove no more, since a recipient can lie as well as a keeper.
`status` and `custody` show such a delivery as `short` until the copies are made. A repeated `send` ignores the claim, or a recipient could hold it up by accusing one holder after another.

The first version made no copy at all: keepers chose the accused relay itself as the new holder, 493 times in 18 minutes of the test. Its volunteer now stays among the lot's holders for that choice.

An accused relay at first got no repair of any lot of the delivery. So a recipient could stop repair in a small network for an hour: in a test with five relays, of which the two that were not accused left, lots stayed at one copy.
It is now only the last choice. Ignoring the claim would send the extra copy to another refuser. A recipient can still steer copies to its friends, but only within each lot's window, where they could fetch it unasked.

## Liars who pose as old relays

The fallback served only relays of da7122e and earlier, and is deleted. A holder that refuses an audit is silent, so the operator sees `unknown`.
The record nodes' verdicts order and delete nothing, so relays that upgrade late cost a false `unknown` and no data.
A record node that has just started used the keepers' word too. It now says how many deliveries it has judged.

## What is left

- `status` learns of an overdue holder only if it is among the 12, or once the keepers have had it replaced. `custody` asks all.
- A short download that the other holders finish reports nobody. Nor does a holder that stays silent or sends wrong bytes draw a report.
- The ages are the holders' own word. Only audits test a liar.
