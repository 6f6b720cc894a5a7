# A fresh look at surplus, limits, invite keys and restrictions

A reader who had written none of it went through these parts, and then used them on real processes. Each fault below was first a test that failed.

## Found and mended

| Fault | Cause | Now |
|---|---|---|
| A sender could give a delivery two roots, so that the record showed a receipt beside a root that its recipient never had | An open seal lapsed like any proposal, while its votes stayed good. The seal with the lower number wins | A seal never lapses. It never held back a release, so that costs nothing |
| An allowed holder dropped its lot as surplus, relying on relays that the offer no longer allows | `Surplus` had its own idea of a copy that counts, written before the filter | It asks the filter |
| Keepers that went on naming dead holders stopped an honest keeper for good: a lot had no copy after 20 hours | Each lookup renewed their word | It holds for the first hour of a spell of being cut off |
| Withdrawing an invite key left some of its members, or ended another key | It took the newest key of the name, with its latest count. A renewal resets that to 20 | Every seat that the key ever had; a name of two keys is refused with their serials |
| A restored invite key could not invite, or else would give taken seats again, and withdrawing such an invite ends another member | Only its notes kept count | It asks the record nodes too |
| Two invites of one group both had a `club#1`, with one rank key | Numbering began anew | It goes on |
| A capped relay on a full disk could move nothing, not even the release that would free it | Replacing the traffic file needs a block | It then writes in place |
| On a read-only folder it fell silent, even to `status` | The operator's calls pay the toll too | It rests, says why, and returns |
| Past a lowered limit it never learnt the date, so only running time counted | Asking the time was over the limit | That has its own 1% |
| Started outside its hours, it said that it held nothing, and that a drain had 0 lots left | It had not opened its store | It does |
| `relay set` was undone when a waiting relay joined | It saved the settings of its start | It reads them again |
| `send raid/* --exclude raid/secret.mov` sent that file | Only paths through a part were understood | Also those through the folder that holds it |
| A misspelt region beside a good one passed in silence | | A warning |

Most are two features that were each right alone.

## The fellows' word

My first mend took their word for an hour, went by the keeper's own count for an hour, and so on. With 40% of 60 relays dead and seven keepers lying, the honest one needs 64 minutes
of its own, so the word came back just before it had finished, and repair took 3 h 32. Now it is taken again only after an hour with no work while cut off.
The price: a keeper that is partly cut off for more than an hour orders needless copies, which the menders refuse after three audits.

## Looked at and left

- Trimming beside a drain is safe: a draining witness is none, and a drain does not count a lot that is set aside.
- Every socket to a peer pays the toll, splices and probes too. Port mapping stays within the house.
- Repair's pace has a floor, and one honest witness bounds what others can feign. No loop spins.
- Resuming by content reuses no nonce, since that is a hash of the plaintext. A link worked for one home after a change of epoch.

Not mended:

- One recipient who downloads again and again can spend a capped relay's month, and so can anyone who sends bytes to its port. It hands its lots on first, so that costs capacity and no data.
- A relay that holds over three quarters of its limit, as after lowering that, only drains each day until deliveries end.
- The operator's own calls count as traffic while the relay works, and a backup has no traffic file.
- A drain does not wait for a reachable holder among the k others. The keepers see to that afterwards.
- A restored invite key can't know of its later invites that are still unused.
- An invite key may name any region, so `--regions` trusts every inviter.
