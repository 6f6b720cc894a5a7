# The recipient as a state machine

## The problem

The old fetcher was a goroutine for each piece, attempt and lane, with a window, a tuner, a pacer and norms above TCP.
It judged an attempt by whole pieces and threw away what a late one had. On a 2 Mbit/s link with pieces of 1 MiB it kept
6 MB of 135. On real processes, 20 MB at 3 Mbit/s from three regions moved 1.06, 1.07 and 2.30 times the package, and
the last took 151 s for 55. Its model did not replay: one seed gave four stretches.

Now the scheduler moves bytes, and `engine/download` only knows what is needed, what is true and who lied. The same
real run moved 1.015, 1.016 and 1.021 times the package, in 57 s each.

    batonlab far --size 20MB --link 3Mbit --queue 250ms --sites --relays 60 --recipients 3 --seed 5

## What is in the machine

The order of a receive is in it too: listing, destination, key, contents, commit, receipt. I first meant to keep the
role's straight-line code and have it call the machine for each set of pieces. Then the seeded host would have had to
imitate that order, and the order is where the round trips are. Resuming, checking and comparing stay in the role. They
reach the machine as a plan (these pieces are needed, those are on disk) and as questions for a lot's hashes.

State is kept only for open stripes, as sets of rows. For 6 TB the rest is two bits a piece and three pointers a lot.

## Rebuilding

| Option | Memory for a row | Why not |
|---|---|---|
| Keep the row until it is whole | 64 pieces | 256 rows of a lost lot are open at once |
| One running sum for each parity column (the old fetcher) | 8 pieces | a sender may choose 159 parity columns |
| One sum for one missing piece (the old relays) | 1 piece | two missing pieces fetch three of parity, and read the row twice |
| **One sum for each missing piece, inputs fixed first** | 1 for each | it starts again if an input fails |

The parity piece is fetched at once, in place of the missing one, and the row's other pieces are added as they reach
the disk. So the last row does not wait a round trip after all else has come. Six lost lots of a 2 GB package cost no
traffic beyond the scheduler's races.

## Rules that were tried

Seconds beyond the link's own time, and bytes beyond the package, from the first dial to the last piece. Means of four
worlds of 300 relays, all 200 ms away, on the modelled TCP of `lab/seeded/world`.

| Rule | 125 MB, 50 Mbit/s | 500 MB, 200 Mbit/s | 2.4 GB, 1 Gbit/s |
|---|---|---|---|
| 2 MiB of contents beside the listing | 1.52 s, 0.5% | 2.57 s, 3.4% | 2.32 s, 0.9% |
| the same, and no holder dialled ahead | 1.57 s, 0.6% | 2.24 s, 2.1% | 2.58 s, 1.2% |
| the same, and all three holders of a lot dialled ahead | 1.43 s, 0.7% | 1.86 s, 0.8% | 2.21 s, 1.0% |
| 16 MiB | 1.37 s, 1.1% | 1.83 s, 0.7% | 2.17 s, 1.1% |
| 64 MiB | 1.45 s, 1.1% | 1.59 s, 0.6% | 2.06 s, 1.6% |
| a thirty-second, from 2 to 32 MiB | 1.46 s, 0.8% | 1.87 s, 0.7% | 2.16 s, 1.1% |
| and a lot is late only if it takes twice the time that is left | 1.46 s, 0.7% | 1.87 s, 0.6% | 2.09 s, 0.7% |
| **and a lot is late only by 2 s more** | 1.46 s, 0.5% | 1.98 s, 0.5% | 2.13 s, 0.4% |
| and no lot is ever late | 1.46 s, 0.5% | 1.98 s, 0.5% | 2.13 s, 0.4% |

- 64 MiB is quickest, but is no longer "nothing" when the destination is then refused.
- The 3.4% was parity. Flows in slow start passed for slow holders, and healthy lots were rebuilt. With 2 s of patience
  a healthy run rebuilds nothing, and 20 s of bytes take 20.6 s though one lot has a single holder at 0.1 Mbit/s. Without the rule they take minutes.

## The ends

| Cost | Before | Now |
|---|---|---|
| The record of 40 recipients, 68 kB | five copies | 95 kB; 143 kB with a node frozen |
| Holders | the roll call from two nodes, and three keepers | 12 bytes for each holder of the first stripe, with the record |
| The key | a write, then a request | one request that carries the statement, beside the write |
| Progress in 20 MB | up to 19 writes | 5 |
| Commit of 1,000 files of 1 MB, or 20,000 of 50 kB, that came at 1 Gbit/s | 0.48 s, 0.53 s | 0.04 s, 0.08 s |

On real processes 200 ms away (`batonlab far --size 1MB`), 1 MB took 12.1 round trips from 12 relays. It takes 9.7, and 8.7
from 60. With these changes alone it took 11.4: the listing sat in a TLS record with content, and too few flows were dialled at once.

- **The record.** The obvious way is bulk from one node and digests from the rest. But digests differ whenever another
  recipient is writing, and the one node may be the dead or far one. Shares come from five nodes at once, so slow start is
  shorter too, and names of entries survive any difference.
- **Hints are not signed.** Pieces are checked anyway. They must come from f+1 nodes, so one liar can't name frozen relays.
- **Syncing.** Starting the writeback of each small file had [already lost](files-on-disk.md). One `syncfs` a second on a
  handle of its own leaves the rules for failing disks as they are.

## Wrong guesses and bugs

| Seen | Cause | Change |
|---|---|---|
| Every copy was damaged, and the run waited for ever | Relays answered "unavailable" for a bad row, which is also what one that only evades says. | A damaged row has its own code. |
| A holder that sent a byte a second hid a stall | With nothing else moving, the link's rate was that byte, so nothing was late. | Under 16 KiB in 10 s makes every pulled piece stuck. |
| 14 times the package with two garbling holders and a slow one | Each wrong piece withdrew the liar's other work, and lateness brought it back. | Only its first wrong piece does. |
| 44 pieces fetched for one after an overload | A holder that had refused the hashes was not asked again before the whole lot was rebuilt. | It is asked first. |
| 10 of 1,500 runs with random faults stalled for 5 minutes or more | An input that had been late was kept for want of another, came wrong, and was never asked for again. None of the written scenarios found it. | It is. A stall of any cause also starts the searches. |
| 89 MB travelled twice after a kill (real, loopback, load 150) | All 224 MiB could be open, however near the holders. | 40 MiB, and what 10 Gbit/s carries in their mean round trip. |
| Up to 9% of a package came both as data and as parity | A rebuild went on after its holders had recovered, and they were asked until it ended. | It yields until it has fetched something, and they yield once it has. It yields only to a holder that has [seemed well for 2 s](overload.md#extra-bytes). |
| A receive that missed a cancel waited for ever | Only relays told it of a release, and they forget at a restart. | The widest search reads the record. |
| The key was refused now and then | A node's quorum read need not include the node itself, which alone had the statement. | It then writes the statement to a quorum. |
| One piece cost its whole row after an overload | A search let the row's other holders be asked while the piece's own still rested. | A dear rebuild starts only on a fresh refusal. |

## Where a short receive's time goes

A far recipient at 200 Mbit/s fills its link within a quarter of a second, from near relays. So dialling ahead would gain little. It lost 0.9 s waiting
for a quorum, up to 1 s at the end, where the last ranges came at the pace of far flows, 0.4 s in frames and races, and 0.3 s for the receipt.

Stretch at 20 s on the relays of `small`: p50, p90 and worst of 60 receives at 20 Mbit/s, and of 24 at 200.

| Rule | 20 Mbit/s | 200 Mbit/s |
|---|---|---|
| Before | 1.062, 1.094, 1.117 | 1.083, 1.127, 1.131 |
| Windows shrink near the end (not kept) | 1.058, 1.095, 1.120 | 1.079, 1.110, 1.114 |
| **Lots with no near holder end a window's time early** | 1.058, 1.083, 1.096 | 1.077, 1.119, 1.144 |
| Both | 1.060, 1.079, 1.086 | 1.079, 1.117, 1.150 |
| Both, and **a start on the first record node's answer** | 1.034, 1.068, 1.077 | 1.058, 1.091, 1.108 |

Waiting for f+1 nodes would have gained the farthest region only 0.3 s. One node's word is safe since it starts nothing but a fetch of ciphertext, and
the receive starts again if the quorum's record or hints differ. On real processes (`batonlab far --size 25MB --link 10Mbit --queue 250ms --sites --relays 30`, a
busy machine) three receives in the farthest region took 1.052 to 1.066, against 1.075 to 1.095. The six in the others moved by less than the noise.

On seeds 1001 and 1002 of `small`, p50 and p99 are 1.046 and 1.183 at 20 s, and 1.014 and 1.056 from 60 s. The worst now come at the peak, when
relays that build parity have 73% of their uplink busy: 1 to 2.5 s of idle link, and up to 8% of bytes beyond the package.
In the worst one that was parity, 34 MB beside all 477 of the data: mends raced holders that were only busy, and lost. That is not yet removed.
In `small-cut` (seed 1001) p99 from 60 s is 1.072.

## A package of 6 TB

Beside its buffers the machine has 11 MB. Through the first stripe a step takes 1.2 µs at the median, 0.3 ms at p99.9 and 12 ms at most
(`go test -v -run HugePackageTakes ./internal/engine/download`).

## Not done

A listing that has to be rebuilt costs its row twice.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### The steps

| Step | What happens | A kill leaves |
|---|---|---|
| Record | It is read from a quorum in the call that finds the delivery, which also brings the lot roots and the first holders. The roster comes beside it. Pieces are asked for on the first node's answer, but the destination waits for the quorum; if that says otherwise, the receive starts again. A delivery that is still uploading is waited for. | nothing |
| Listing | Its pieces are fetched, checked and validated. `baton show` stops here, and collects nothing. A receive of the whole package asks for its first thirty-second beside the listing: at least 2 MiB, and at most 32. | the listing, in the home |
| Destination | Names, space and conflicts are checked before any more is asked for or anything is signed. | a hidden temporary folder |
| Key | `collected` goes on record, and the package key is checked against its commitment. Ciphertext flows meanwhile. `status` now shows `receiving`. | the same |
| Contents | Each piece is checked against its lot's root, decrypted and written in place. Progress is signed in the background: each twentieth or 4 MiB, whichever is more, and a long step again, which holds off an expiry. | partial data and its ledger |
| Commit | What is left is synced, and the package gets its final name. | the package, which a rerun checks |
| Receipt | `complete` goes to a quorum, and the temporary folder is removed. | a finished delivery |

The first content arrives after six round trips: three to the nearest record node and three to a relay. The receipt takes
one after the last byte.

`--only` fetches the pieces that hold the chosen files. It holds off an expiry too, but signs no new step. If every file is there afterwards,
the whole folder is checked and signed for.

Relays know nothing of a revocation, so a download reads its record again: after 5 s, then less often down to once a minute, and
before the commit. That stops this program. It can't stop one that was changed, or that reaches no record node: whoever has collected
the key can fetch, decrypt and sign until the release. Only `cancel` takes the data away.

### Finding holders

| Who is asked | When |
|---|---|
| Nobody: the signers of the certificate's roll call who are still on the roster | at the start |
| The keepers | when a needed lot has fewer than two holders or none that works, and every 5 minutes |
| Every relay on the roster, every address in the roll call, and the record, in case the delivery has ended | while a piece can be neither fetched nor rebuilt, after pauses that double from 0.25 to 10 s |

### Fetching

The scheduler chooses holders, flows and ranges, and asks again for what is late. It is given
whole stripes, at least 4 GiB ahead. The zeros that pad the last piece of the listing and of the contents are not fetched.

| | Rule |
|---|---|
| Checking | A lot's piece hashes come from one of its holders, and must give the lot's root. |
| Wrong bytes | The relay is asked only as a last resort from then on, and gets an audit of that piece so that it finds its own damage. It is asked for that piece again at most every 5 minutes. |
| Wrong bytes from several relays | Nobody is blamed. Each piece of that lot then comes from one relay. |
| `--timeout` | Bytes that arrive count as progress, also before a piece is whole, unless they are under 16 KiB in 10 s. |
| Memory | 40 MiB of pieces from near holders and up to 224 from far ones, which a kill loses. Also 32 MiB for rebuilding, as much for reading back, the hashes of 16 stripes, and the listing. No piece starts while 16 MiB wait for the disk. |

A piece is rebuilt from parity as soon as every holder of its lot has failed, or all together would end after the
rest of the package. They are still asked until the parity has come. The rest of the row is read back from disk and sealed again, so a
rebuilt piece costs one piece of traffic. Where the rest is not on disk, as for the listing or with `--only`, it costs
the whole row. That waits until the keepers know no other holder, or the holders have been late for 10 s.

A rebuilt piece is checked against its lot's piece hashes. If no holder of the lot is left to give
those, the whole lot is rebuilt and checked against its root. Such pieces are decrypted into the
temporary folder before that check, and nothing is committed until it passes. So false parity can't
give two recipients different files.

### Resuming and checking

Sealing is repeatable, so files on disk can be turned back into the sender's pieces. A lot that is
all there is checked against its root alone, and any other against piece hashes from a holder.

- A resumed run fetches what its ledger lacks while it checks what was kept,
  from the device, and then fetches what failed. Under `--only`, pieces that are shared with unwanted files are fetched again.
- Files of the right size under the final name are copied into the temporary folder, and checked like what was kept.
- Where a wrong piece holds several files, it is fetched to name the one that differs. With no holder left, all of them are named.
- A rerun on a finished delivery, and `baton check`, need no relay. They work after the release,
  from the home that received the package.

`baton custody` asks every relay that the keepers or the roll call name for a fresh record and one
random slice. If copies are short then, it asks the rest of the roster. A relay gets 2 s and six round
trips. One that fails its audit or is not on the roster counts for nothing. Copies are credited by
the rules of placement.
