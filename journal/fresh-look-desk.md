# A fresh look at versions, deputies and the log

A model that had written none of these features tried them from the manual, and added them to the fault runs. Each fault below is mended, and has a Go test.

## What was wrong

| Fault | Cause | Now |
|---|---|---|
| An update replaced a file of the user's own, in five ways: the folder had been moved; the version was itself replaced; it, or the one before, had been signed for elsewhere; or an older version had had that name | Three exceptions gave plain `--overwrite`, and consent covered the names of every earlier version | Consent covers only the versions that have arrived in that folder |
| Three changed frames in 300 MB were refused with 24 MB free | The check for space counted every file that might differ | An update does not count files that are in place at the right size. If the disk then fills, nothing has been replaced |
| After two corrections at once, `status` listed each house under both, and a revocation in one did not name the other | Versions were told apart by number, and a record kept only its latest successor | They are told apart by id, and all successors are followed |
| A house that a deputy revoked during the upload got the new version, if the send had `--to` | Only inherited recipients were followed | All are, but for those that `--again` names though they are revoked |
| `revoke` on an ended version said that nobody could fetch it, and nothing of the live one | The warning came only after a success | It comes in both cases |
| A deputy who had added herself inherited the correction after her removal. The removal had not listed her, since that delivery had ended | Her edits stand | The sender must then name the recipients. That now holds for [all whom she added](deputies.md#whom-a-former-deputy-has-added) |
| The log had no removal, and put `replaced` before the new version's handoff | Only the latest word on a deputy is kept; two clocks | That word carries the times of the earlier ones |
| Commit b613c1b blamed the connection for a record with a version or a deputy's edit | The nodes could not tell it from a new program | New programs name themselves in each request, and the nodes tell the others to upgrade |

[Deputies](deputies.md) has three more, about the removal.

The home already noted where each receive had put its hidden folder, and that looked like enough to know what a folder holds. But a receive that is refused leaves the same note, so arrivals got one of their own.

We could have left such deliveries out of an old program's `inbox`, which would then work. That would hide a delivery from a house that is named in it, so the list fails and says why.

## What held

On real processes: a full disk in the middle of an update; kills at ever later moments of a `--changes-only` update that renumbers and swaps frames; a backup made of hard links; and a symbolic link in the place of a frame. A `watch` of b613c1b went on receiving its other deliveries.
In fake time, lots that stay only for a correction were repaired, and a record node that had missed the loan released nothing.

## Fault runs

Seeds 46101 to 46110 ran with their scenes, and 46201 to 46210 without them, after the last fixes. They had 1,559 faults on nodes with live work, 830 ordinary deliveries and no violation. Six runs had overload, and so no corrections.
Of the other runs' 28 corrections, 18 borrowed from the master. In 19 the removal stopped the deputy's last edit, and in the rest that edit came first.

In a first trial no correction borrowed, since the deputy ended the master too soon. One of the two coordinators' deputies now waits for the handoff.

## A second look

Another model later searched versions and a deputy together. That found two faults, both for a deputy who is also a recipient. Once revoked, she saw no verdict. And a cancelled upload left her `sent`.
The model of the manual was wrong once: it forgot that she can follow the versions through one that names her only as a recipient.
After the fixes, seeds 46401 to 46440 found nothing. In them the earlier version ended so many times:

| | Before the next one's upload | During it | After it |
|---|---|---|---|
| Cancelled | 7 | 6 | 3 |
| Expired | 7 | 2 | 2 |
| Delivered, and its time up | 12 | 2 | 8 |

It also tried these once, on real processes with six relays of commit b613c1b, and found no fault:

- A data lot and a parity lot of the lender each lacked a copy. The correction was safe after 4 s, and the disks then had three of each.
- Version 1.4.2 of the Standard Webhooks library for JavaScript accepted all 40 posts, with both forms of the secret. It refused each with a changed body or another key.
- The controls of [the security page](../docs/security.md) that a user can see, but for mail, teams and a package that writes outside its destination. The algorithms, lying nodes, invite keys, signed programs and the units were not tried.

## Not covered

- The fault runs do not count a correction's copies on the disks, and use only commands for it.
- No test cuts the power during an update.
