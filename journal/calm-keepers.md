# Calm keepers, standbys, and a relay's life

A model built, ran and judged all of this. [Measuring control traffic](measuring-control-traffic.md) has the driver and the first trials.

## The problem

Each triple of delivery, holder and keeper was announced, verified and probed by itself, and a restart voided them all. A send of 3 MB drew 1,150 calls.
One relay's reboot drew a probe from each keeper of each of its deliveries: 240 with 30 deliveries. A restart of 104 relays on eight cores left a jam that did not clear.

## The changes, and what each gains

These are from `scripts/control-storm BATON DIR storm`, with four runs side by side on a quiet machine of 32 cores. Packages still had 70 lots. Each row includes those above it.
The first of three rounds lost processor time to its host. Its figures are in brackets.

| Change | Relays' CPU-s for a delivery | Calls | Probes | After the restart |
|---|---|---|---|---|
| None | 2.59 (3.23) | 1,150 (1,193) | 113 (102) | jammed |
| Calm keepers | 2.46 (3.28) | 1,034 (1,115) | 5 (4) | jammed |
| Three work, five stand by | 2.36 (3.16) | 1,017 (1,109) | 2 (1) | jammed |
| The roll call is the first announcement | 1.86, 1.83, 1.83 | 307, 301, 309 | 2 | jammed |
| A relay's life | 1.82, 1.86 (2.08) | 302, 309 (307) | 2 (1) | jammed; one run had begun to drain after a minute |

So none of them ended the jam with 70 lots. The first trials had promised 29 s from three keepers alone; this was not reproduced.
Standbys and the life act at rest and at a reboot, and this run shows neither.
The storm also flatters the roll call. A delivery that waits pays about 90 more calls after a minute, and one from each holder to each standby within the hour. Those 90 [now come at once](chance-failures.md#a-drain-right-after-a-send), so later storms count them.

With 20 lots and the record nodes' changes of the same day, one run each:

| After `scripts/control-storm BATON DIR` | Figure | Goal |
|---|---|---|
| `storm` | 1.33 CPU-s, 259 handshakes and 277 calls for a delivery. Sends were at their pace about 28 s after the kill, until the needless repair below slowed them again | 0.6; 15 s |
| `storm`, under a profiler and while the host took a quarter of the cores | Behind before the kill, and jammed after it | |
| `storm rate=1 restart=0 hang=30 until=140 end=140` | At its pace 13 s after 60% of the relays woke. All 280 commands ended well, and sends took 11 to 13 s during the hang | back at its pace |
| `reboot rate=2 until=125 reboot=260 end=350` | 60 probes in the 90 s after the reboot, and 109 in the 90 s before, with 250 deliveries. So none above the routine audits can be seen | under 20 |
| The same, at rest | 2,594 handshakes and 17 CPU-s an hour for a delivery, scaled from 105 s | 1,000; 5 |
| `rest start=40 until=70 end=340` | 3,962 and 11, scaled from 240 s | the same |

Both hours are scaled from a delivery's first minutes, in which standbys fill up and every audit has its download. A whole hour should cost less, and was not run.

### With all the mends, on a quiet machine

These are three rounds of `storm` at commit f1c26fa8, each run on eight cores of 32. Another storm ran beside each, and for part of the time two runs of `scripts/sweep`.
In the first round the cores waited 300 s in all for their host, and in the others 5 s. Its figures come first.

| Build and load | Relays' CPU-s for a delivery | Calls | Back at its pace | Copies ordered, with no disk lost |
|---|---|---|---|---|
| e5ca74cd | 3.82, 3.42, 2.70 | 1,321, 1,290, 1,118 | It had none before the kill. 146, 131 and 121 commands were under way at the end | 0, 1, 67 |
| f1c26fa8, beside that jam | 1.46, 1.33, 1.28 | 284, 279, 281 | **Jammed**, 33 s, 36 s | 0, 5, 1 |
| f1c26fa8, beside the next row | 1.29, 1.21, 1.29 | 277, 280, 278 | 32 s, 30 s, 26 s | 4, 9, 5 |
| f1c26fa8, `rate=4` | 1.04, 1.02, 1.03 | 228, 229, 225 | **Jammed** each time, with 240, 240 and 223 commands under way | 1, 0, 0 |

The goals are 0.6 CPU-seconds, and 15 s, or 25 s at `rate=4`. All three are missed. No command failed, and the needless repair is nearly gone.
Eight cores carry `rate=4` until the kill, with at most two commands under way. After it, nearly no send ends in the remaining minute. So the restart starts that jam, and the load alone does not.
Even the runs that recover finish almost nothing for 20 s: their backlog is 20 after 10 s, and 38 to 40 after 20 s. Record nodes turned away 1,000 to 1,750 calls as busy in those, and 3,450 to 4,100 in the jammed ones.

[`scripts/hundred-relays` now passes](hundred-relays.md#with-calm-keepers-on-29-cores).

`batonlab seeded long`, `long-double` and `rush` were begun on seeds 9601 to 9603 at commit f2125a46, and stopped unfinished after 860 s. So it is not shown that they kept their figures.
By then `long` had reached 1,861 to 1,966 modelled seconds, and `rush` about half of its measured 30 s. None of the eight runs that reported had broken a promise before it was stopped.

## Calm keepers

- A new boot or address draws no probe. If the keeper's record no longer stands, the holder has 30 to 90 s to announce.
- A roster that has been stale for under a minute changes no pace, and starts no call to every relay. Nor does a seeming loss while an eighth of the listed contacts are silent.
- A first probe was timed by the holders known so far, and by none of their sizes. It is now the first audit, unless the holder is large enough for plain probes.
- Keepers promised a small holder a probe each minute, and made one in ten minutes. So the holder announced again every three minutes. They now promise the true period.

The later first probe made a test of a dodging holder miss its 15 minutes: an audit that fell due waited for the next plain probe. It no longer waits.

## Standbys

| Option | Why it lost |
|---|---|
| Three keepers and no more | With 1% of colluders, all three neglect one delivery in a million, which is the whole budget for loss |
| Standbys copy the list from the working keepers, and holders never call them | Seven liars could hide all holders from a new standby, or the delivery itself. It was not built |
| Standbys step in on any silent holder | That is work which grows with load. It was not built |
| All eight share the first turns for gaps that all can see (commit "Let all eight keepers share the orders for gaps that all can see") | See the next table |
| **Standbys count for themselves, sample, and have the last turns** | Chosen. A standby is the same code with longer periods |

The simulator ran 100 relays through 32 hours of doubled churn with crowds, as in `TestCrowdsDuringDoubledChurnLoseNothing`, on one seed. Admission had then promised 130% of what the relays could bear, so all three failed that test; it has been mended since.

| Keepers | Deliveries lost | Most lots of a stripe with no copy | Rebuilds | Refused orders |
|---|---|---|---|---|
| Eight that work | 0 | 13 | 381 | 719,000 |
| Standbys, with shared turns | 0 | 10 | 317 | 604,000 |
| Standbys, with the last turns | 0 | 11 | 314 | 499,000 |

The first row also lacks repair's preference for present holders, so the table shows no harm, and no gain.

Seven keepers that name every holder for ever and order nothing cost more time than before. This is until a fifth of 60 holders are replaced, on five seeds of `TestTheLastStandbyRepairsWhatSevenKeepersNeglect`:

| The holders | Eight keepers that work | One standby |
|---|---|---|
| leave | 23 to 34 minutes | 23 to 42 |
| leave, on a frozen roster | 24 to 35 | 34 to 54, and over 90 once |
| lose their lots, or lie | 29 to 40 | 34 to 106 |
| stay listed, and silent | 30 to 38 | 48 to 123 |

The right column was measured while a keeper took its fellows' word from a quarter of silent contacts on. The run of over 90 minutes came when that fell to an eighth.
A few bad holders can escape a lone standby for days. But a loss needs many, and a sample soon meets one of many.
Among real processes, with seven `idle` liars and no record node, the last standby repaired a dead holder in 24 s, at 60 times the pace.

What went wrong on the way:

- Standbys name holders that they have not probed. A keeper that saw 40% of the holders silent believed that majority for an hour. Only the working keepers' word counts now.
- A working keeper comes first for a third of the lots, not an eighth. One that reached only half of the relays ordered up to 13 needless copies in 30 seeds, against 5 before. Doubting itself from an eighth of silent contacts on, it orders up to 4.
- A recipient's report ends at the holder's next probe, which a standby might not make for hours. It now watches a reported holder as a working keeper does.

## Say it once

The trial had the sender give its roll call to all eight keepers. That would cost a sender of 3 MB about 5% more bytes (reasoned), so it still goes to three.
The holders of the first two lots, the **heralds**, tell all eight, and a keeper that hears of a delivery copies the rest from its fellows. Every other holder calls within the hour, unless that keeper has probed it.

The same rule covers a keeper that is new or has restarted, so keepers save nothing. Saved duties were the other option. They need megabytes written for each delivery, and don't help a new keeper.

**The first version was wrong after a restart of all relays.** A holder stopped hurrying as soon as two keepers had its record, though those two were new themselves and answer no lookup while they gather.
Each keeper ended with a part of the holders. One storm ordered 1,037 repairs and made 40,000 lookups, 36 s after the restart. Now a holder that once finds fewer than two informed keepers tells all.
A unit test had shown the fault, and its expected value had been written to match.

That was only half of it. `storm relays=52 rate=0.5 restart=30 until=60 end=130` still gave 246 orders. A holder that heard from a restarted keeper about one delivery, before its roster showed the new boot, went on believing that the keeper knew its others.
With that mended, the same run gave one order.

## A relay's life

A counter in the check-in, the roster's entry and the custody record would change three formats, two of them fixed arrays that released programs read. So the boot's eight random bytes became a life, a counter and three random bytes. Record nodes and the wire are unchanged.

- The counter is saved lazily. One that is too low only draws probes, so no signature waits for a disk.
- A start must not raise the counter, or an old disk would catch up by restarting twice.
- The list of signed lots can't tell an empty disk, since `relay restore` strikes what is missing. So the life's file lists the lots itself.
- Keepers forget a relay after ten minutes away. The file is dated, and a relay that was away for five announces everything.

The price: a start of an older relay passes for the same life once in 131,000, and two copies of one folder draw the same boot once in 17 million.

## A second test

Another model, which wrote none of the above, read the code and tested it. It found two ways for a copy to be gone and still counted, and mended both.

- **An old disk caught up by starting twice.** The first read of a lot's header counted as a change, unless the hints file had its root. So a real relay's counter went 22, 43, 64 in two restarts with no change of its lots.
  If the roster never showed the first start from a snapshot, records of lots that the snapshot lacked stood again. The counter now stays at 22: `TestAnOldDiskDoesNotCatchUpByStartingTwice`.
- **A file that was cut short during a restart passed for whole.** The life goes by the files' names, and it had been the announcement that looked at their sizes. So the lot counted until somebody asked for it.
  A relay now looks at its files as it starts: `TestALotThatWasCutShortDuringARestartIsFoundAtOnce`.

These ran once each, on 16 or 26 real relays with real timers and a busy machine. A star marks a run with the mends.

| Fault | Result |
|---|---|
| Three relays return: one empty, one with files deleted, one with files cut short* | Repair of each began within 82 s, and ended by 169 s |
| All restart in turn, then 11 of 16 at once. The same with half of them on f6dab36 | No order. Two empty disks after that were made good in 165 s, and in 197 s |
| The three working keepers are killed, frozen or restarted, with one holder killed and one emptied* | Three copies again after 173, 194 and 173 s |
| All return from snapshots that lack two deliveries | `lost` in `status` and `watch --sent` after 2 s, in `sent` after 29 s, and in `network status` after 46 s |
| All return with one delivery's files halved and another's zeroed* | Both lost in `network status` after 101 s |
| 24 of 26 relays freeze | `unknown` until the roster dropped them. Then `lost` in `sent` after 237 s, `status` 256 s, `watch --sent` 276 s, and `network status` 294 s |
| The sender is killed after its roll call, before the record has it | No needless order. With two holders killed too, three copies again after 180 s |

A list in `sent` can say `safe` for up to 90 s after a holder is listed with an empty disk, since a keeper's summary counts a record that no longer stands. The manual allows two minutes.
Giving no summary then would end that. It was not done: among thousands of holders, some relay of f6dab36 would nearly always have just restarted (reasoned).
Once, `sent` said `safe` 35 s after the working keepers froze, when no summary should have been possible. That did not repeat in three runs. It has since been [traced and mended](last-wrong-answers.md).

Not tried: a sender that dies after the record has its roll call and before any keeper has it.

On the changed tests of `core/repair`:

- The three that count probes now count by the working keepers, as the design does. `TestATinyDeliveryIsOnlyAudited` allows 12 probes a pair instead of 11, but far fewer pairs, so its total is stricter.
- The test world asks the working keepers to second, as the real keeper does. The emptied relay refuses orders so that repair can't refill it.
- `TestARecipientWhoAccusesEveryHolderAddsOneCopyOfALotAtMost` is weaker: it overlooks copies beyond a volunteer's share. Keepers don't credit those, so the reason is sound. That the old test failed on other seeds was not checked again.

## A trickler that passes by luck

`TestLyingHolders/trickle` failed once in a full CI run: after two minutes, at sixty times the pace, a lot still lacked its third true copy. At e5ca74cd that repair took 37 to 49 s in six runs. Now it took 53 to 111 s in ten, and two more had not ended.

I first blamed the smaller proofs of 21 lots, and nearly slowed the liar's trickle to match. That was wrong, since a slice has 16 KiB and no such audit ends in time. A log of every probe showed the cause. A piece's last slice can have only a few bytes, and an audit whose two spots both fell on one was answered in 3 s. That cleared the holder's overdue proof, so the wait began again. With five keepers that all audited, one of them soon had no such luck. With three it could take several rounds.

An audit that makes up for an unanswered one now asks for full slices only. Routine audits still draw from all slices, so every byte stays as likely to be checked. The repair then took 47 to 64 s in 24 runs side by side. No tester has tried this change.

## What stands in the way

- **The jam.** A jammed relay now spends 26% of its time on handshakes, 23% in system calls, 7% on signatures and 7% on announcing, and 450 to 700 handshakes fail each second. Probes no longer show in the profile.
  Senders still dial more when answers are slow: a second middle relay after 1.25 s, and a second connection after 1 s of silence. With those at 3.3 s and 5 s, one run was back in 18 s, and one whose host took a quarter of the cores still jammed.
  Fixed longer waits would slow the escape from a dead relay, so they were not kept. The wait for a silent peer has since been made to grow with all peers' lag. That did not shorten the recovery: it takes 26 to 36 s.
- **A send's CPU.** Before the restart, the engine's connections, handshakes (17%) and signatures (11%) take most of it. Keepers and announcements don't show among the largest costs.
- **An hour at rest.** Three keepers that audit 60 holders every ten minutes make 1,080 calls, and in a large network each needs a handshake. Downloads add a third as many, and the standbys' hourly announcements 300.
  So 1,000 handshakes need rarer audits of small holders. The working keepers could take turns by the clock, which would cut that to a third and still audit each holder every ten minutes.
