# Which package gets which shape

If a third of the relays vanish at once, a lot loses all three copies with the chance 1/27. A stripe of 64+6 then fails once in 70, and 6 TB has 350 stripes. Small packages had the opposite trouble: 3 MB took 210 files on 105 relays.

| Package | Volunteers | Shape |
|---|---|---|
| Under 32 MB | any | at most 16+5 |
| 32 MB to 1 GB | 64 or more | 50+9, in pieces of 320 KiB |
| 1 GB or more | 64 or more | 80+16, in pieces of 816 KiB |
| Any other | | 64+6 |

A model did this work on a very busy machine, so it has counts and modelled times, and no real ones.

## Large packages

These are computed for 6 TB in three copies.

| Shape | Disk | Loss if a third vanish | Why not |
|---|---|---|---|
| 64+6 | 3.28 times | about 1 | |
| 64+13 | +10.0% | 3e-4 | misses the chance |
| 64+14 | +11.4% | 6e-5 | misses the cost |
| **80+16** | +9.7% | 3e-5 | |
| 128+24 | +8.6% | 8e-8 | a stripe of 456 copies [overloads 500 relays](stripe-width.md), and a rebuild reads twice as much |
| 64+19, parity in two copies | +9.5% | 3e-6 | 19 to 56% more repair |

### Against a second parity across stripes

The rival keeps 64+6, and adds two stripes for each 64, column by column. It was modelled and not built. The model takes lots away at random, and rebuilds rows and columns in turns. Repair enters as the share of lots that have no copy at the worst moment: 3.7% at the shock, and 4 to 6% over the next hours [in the simulator](shock-recovery.md).

| Lots with no copy | 80+16: chance of losing 6 TB | Across stripes: groups lost of 10,000; 6 TB is 5.5 groups | Stripes of 350 that then need the second parity |
|---|---|---|---|
| 3.7% | 3e-5 | 0 | 5 |
| 5% | 2e-3 | 0 | 21 |
| 6.3% | 3e-2 | 0 | 53 |
| 8% | 0.4 | 5 | 114 |

So for terabytes the rival is **both safer and cheaper**, at 3%. It lost on everything else:

- It costs over a tenth below 20 stripes, which is 20 GB. Those packages would need a wider row anyway.
- The sender needs 34 GB of running sums, or reads the source twice. Builders would read the package a second time, after most of it has been handed on.
- A stripe that needs it can't be downloaded in order: each missing lot takes 64 lots from other stripes.
- It needs a new format, and a new rebuild in relays and recipients. Released relays and recipients handle 80+16 as they are.

It is the next step if a third proves too little, and it can go on top of any row.

### The sender's wait

If the sender put the parity, its stretch would be 1.2. Two things keep relays building it:

- Pieces are 816 KiB, so that a row still has 64 MiB of data. The sender's three rows fit in 240 MiB, a band fits a recipient's cache, and a rebuild reads 17 GB as before. The price is 37% more lots, where pieces of 1 MiB would give 10%. A run with those was begun and not finished.
- A row's sums take 12.75 MiB, so a builder had room for one. It now has 35 MiB for sums and 13 for inputs, in place of 20 and 20. Relays of f6dab36 build one row at a time.

`batonlab seeded long --seed 1001` ran once with both, so their separate gains are unknown. Relays built 98% of the parity. The worst send of half an hour had 1.014 and the worst receive 1.005; 64+6 has 1.012 to 1.015 and 1.005 on other seeds. Users had at most 255 MB in buffers, and relays 65 MB. The busiest relay had 1,227 connections, against about 900.

### Why not everywhere

In `batonlab seeded small`, whose sends take 20 s to five minutes, relays build only 68% of the parity. A sender puts that of its last seconds itself. With 20% of parity that would add about 3% to such sends (reasoned), so packages under 1 GB kept 64+6 at first. [That changed](#packages-between).

Relays build only if their uplinks add up to six times the sender's. For 1 Gbit/s that takes 60 relays of 100 Mbit/s, hence 64 volunteers. A send of 1 GB or more now waits for the roster before its offer, which costs a round trip or two.

## Packages between

From 32 MB to 1 GB, 64+6 bore only a tenth of the relays vanishing, and lost one package in 70 to a third. Such a package fits in one stripe, so it needs less parity than terabytes do.

| Shape | Lots | Disk | Loss if a third vanish | |
|---|---|---|---|---|
| 64+6 | 70 | | 1.5e-2 | |
| 40+8 | 48 | +9.7% | 6e-5 | padding took it to +11.2% near 32 MB |
| 48+9 | 57 | +8.6% | 4e-5 | to +10.8% |
| **50+9** | 59 | +7.9%, and under a tenth with any padding | 6e-5 | |

It has a sixth fewer lots than before, and so no more holders to announce, probe and audit.

A sender puts the parity of its last rows itself, so the pieces' size decides what the further parity costs. These are the median and worst stretch of `batonlab seeded send-tail --seed 1 --seeds 9` and of `send-tail-short`, which send for 61 and 21 s while a holder fails.

| Shape; largest piece | 61 s | 21 s |
|---|---|---|
| 64+6 | 1.065, 1.074 | 1.169, 1.264 |
| 50+9; 1 MiB | 1.101, 1.157 | 1.177, 1.392 |
| 50+9; 512 KiB | 1.066, 1.134 | 1.197, 1.281 |
| **50+9; 320 KiB** | 1.075, 1.117 | 1.143, 1.271 |

Those two scenarios' goals count all parity as if the sender had put it, and were set for 64+6. They now add the further parity, and allow as much beyond it as before.

A second model read that change. The old goal can't be met: with all its parity counted, 50+9 starts at 1.18 of an allowed 1.2, and 24 of 24 seeds missed it. But the new goal no longer held the real wait to 1.2 and 1.35, so that is now a goal of its own. The shape does lengthen the slowest sends, by about 4%, and leaves the median nearly alone. This is the stretch on seeds 1 to 24 while a holder fails, against b20c0f6c:

| Send | 64+6: median, p90, worst | 50+9 | Most bytes beyond the package |
|---|---|---|---|
| 61 s | 1.061, 1.089, 1.092 | 1.063, 1.128, 1.131 | 3.5%, and now 8.1% |
| 21 s | 1.139, 1.233, 1.265 | 1.151, 1.284, 1.312 | 5.5%, and now 10.7% |

A third model read the added goal. It only adds a condition, at the former limits.

On real processes, `scripts/third-vanishes` with 150 MB and 66 relays ran once with this build and once with nodes and recipients of f6dab36. The uploads were 1.039 and 1.047 times the package, every recipient signed, and the lost lot was rebuilt.

A send of 32 MB or more now waits for the roster before its offer. Among fewer than 64 volunteers it keeps 64+6, since relays there may build no parity, and the sender would wait 8% longer.

## Small packages

`batonlab seeded few-bytes --seed 1001 --seeds 3` sends 20 MB at 2 to 5 Mbit/s.

| Shape | Loss if a third vanish | Median and worst stretch of the sends under a minute | Parity built |
|---|---|---|---|
| 64+6 | 1.5e-2 | 1.113, 1.162 | 67% |
| 16+4 | 7e-4 | 1.109, 1.136 | 87% |
| 16+5 | 9e-5 | 1.117, 1.154 | 88% |
| **16+5, in nine rows** | 9e-5 | 1.097, 1.134 | 91% |

The fifth parity lot is cheap once there are more rows, since the sender puts the last row's parity itself. Where relays build nothing, it uploads 1.31 times the package, and the line is then fast. An earlier trial of 16+4 cut the relays' CPU for 3 MB from 2.16 s to 1.41 s.

## Quota and admission

A byte of quota pays for 4 stored bytes in place of 3.5, so a default send counts as its size in every shape.

The peak load grew from 1.58 to 1.74 PB, and admission's limit was 1.65.

| Rule | Limit among 2,000 relays | Result |
|---|---|---|
| As before | 1.65 PB | 178 of 300 deliveries admitted |
| A tenth less margin for a surge | 1.67 PB | 183 to 194: the margin for repair binds too |
| Uplinks count for a tenth more, from 64 volunteers | 1.75 to 1.78 PB | all 300 on three seeds. But TestCrowdsDuringDoubledChurnLoseNothing, with 100 relays, lacked 13 lots of a stripe |
| **The same, rising from 400 volunteers to 1,400** | the same | that test passes unchanged |

**Wrong guess:** that 16 spare lots make a longer backlog harmless. Once rebuilds take the lines, the backlog feeds itself, and parity only buys hours.
So a network of 64 to 400 volunteers takes 9% fewer package bytes than before. The peak has 1 to 2% to spare, where it had 4.5%. Doubled churn among 2,000 relays was not simulated with the new limit.

## On real processes

`scripts/third-vanishes` sends 1 GB, and kills a third of the relays during a download and another upload. It ran once each.

| Nodes and recipients | Relays | Uploaded | Lots of 192 with no copy | All rebuilt after | Signed |
|---|---|---|---|---|---|
| f6dab36 | 66 | 1.026 times | 7 | 192 s | all |
| This build | 102 | 1.027 times | 4 | 181 s | all |
| Commit 25e09fd8, with the stores in memory | 102 | 1.007 times | 6 | 184 s | all |

On that commit, `TestHalfOfAHundredRelaysVanishAndHealSavesTheDelivery` killed 50 of 100 real relays. `heal` uploaded 13 lots, and the recipient signed.

## A second model's test

A model that wrote none of this tried it on real processes.

**Mended: a large version's changes had the weak shape.** The shape went by the bytes that a delivery uploads. So 1 GB with 40 MB of changes had those in 63+6. Among 66 relays, 139 of 60,000 random thirds of the relays held all copies of too many of its lots, where the manual promises 1 in 10,000. Changes now get a shape that bears a third if the whole version would. That costs such a send the further parity, up to 10% where relays build none of it. Under 32 MB they keep 16+5, whose chance adds to the lender's, so a version's can be nearly 2e-4 by formula.

| Tried | Result |
|---|---|
| 1 kB to 31.99 MB on 9, 12 and 21 relays; every third of the relays, or 60,000 of them, against the lots on their disks | no loss: no two lots had the same three holders |
| The same for 1 GB on 66 relays | no loss in 60,000 |
| Peak memory for that 1 GB, sent at 25 MB/s | sender 343 MB, recipient 296 MB, largest relay 153 MB |
| A version that borrows from 80+16, its proof with files | received and verified |
| 20 MB begun by f6dab36 and resumed by this build, on a network of f6dab36 | keeps its 69 lots; the old recipient signs, also for a new send of 21 lots |
| That 1 GB killed and resumed, then 42 of the 66 relays killed | `heal` uploaded the 75 lost lots of both versions, and a recipient signed |
| 1 GB by an upload link, which must wait for the roster | the upload starts |

It also read the changed tests. Each is as strict as before, and the old one depended on 70 lots or on the old rate of quota:

- The shortage test, the squatter and the backlog keep their counts of lots. The shortage test's disks grew by 9.4% for 10% more bytes.
- The bound on what repair stores is still 1.28 times what the shape needs.
- The fillers of 21 MB store what those of 25 MB did. Eight copies count as 22x MB at the new rate.
- The sizing test's 217 volunteers are a real cost of the parity, and the manual gives them.

The full CI then failed three more tests that rested on the old shape:

- The test of overload sized its packages for 64+6. It now does so for 16+5, so each takes the same room as before.
- Two tests of versions change a frame besides the usual correction, and uploaded 1.45 MB of 4 MB, over their limit of a third. **That is a real cost of 16+5:** 4 MB has pieces of 84 KiB in place of 16, and a changed place costs its whole pieces. The usual correction uploads 1.2 MB. The manual allows 2 MiB for each place, and smaller pieces would cost every small send more requests. So those two tests now allow for the further frame's two pieces, and the others keep their limit.

Later runs of the full CI failed two more by chance. A second model read both changes, and found them as strict.

- The setup of `withdrawn-group-drains-to-itself` needs a lot that only the group holds. Among 21 lots it had none in 7 of 8 runs. It now sends 34 MB, and so has 70 lots again. It then had none in 1 of 8, and gets three tries.
- `TestPowerCutAtEveryOperationOnTheLedger` had nothing to do with shapes. The test disk let a power cut leave a name free in the middle of a rename over it. That failed 9 of 40 fresh seeds, and none once the disk kept the name.
