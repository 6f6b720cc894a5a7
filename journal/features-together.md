# The new features together

Each new feature had been tested alone. A model that wrote none of the code tried them in pairs, on real processes in namespaces, through the commands and the page's calls. Each try ran once, on a busy machine, and every download was compared with its source. `batonlab as-browser` stood in for a browser, and MinIO was the bucket.

## Found

| What | State |
|---|---|
| `autosend` sent a file that a person had excluded, if it was removed and came back | [mended](sending-by-itself.md#an-excluded-file-that-comes-back) |
| A person corrects a card with `--exclude` and other recipients while `autosend` uploads its own correction. Both are handed off as version 2, one with the excluded file. Only standard error warns, and later corrections follow autosend's, as version 4. With the same recipients the person's send is refused | [mended](sending-by-itself.md#two-corrections-at-once) |
| A correction by hand after one of autosend's inherited no patterns from an earlier one by hand | [mended](sending-by-itself.md#an-excluded-file-that-comes-back) |
| A pause in the queue during an update's moves leaves the folder mixed until its turn returns, as Ctrl-C does. The row warns | left: it needs moves of over a second, and the resume finishes them |
| A card whose recipient a removed deputy had added, or whose recipients are all revoked, fails with 2 and is not held. `--list` still says `sent` | left: a `failed` event says why |
| `autosend`, restarted without its `--exclude`, sends those files as a correction | left: the command's own patterns decide |

## Held

| Feature | Tried against | Result |
|---|---|---|
| `heal`, 50+9 | a correction that borrows, after 42 of 90 relays vanished; by a recipient, a deputy and the sender | all files arrived. A recipient who could not heal borrowed lots exited with 1 |
| | `--changes-only` with its base cancelled; holders killed before and during the heal; the earlier version's files | healed; the wrong files exited with 4 |
| | 700 MB with 33 of 70 relays gone; a full home; a kill | exit 5, and a rerun gave all 59 lots |
| Parity, 50+9 | 16 of 80 relays' disks filled during the send, and then 9 data lots deleted | three copies of every lot, and the parity gave the right bytes |
| `heal` | buckets; a restricted delivery; a house's link; an upload link; a revoked recipient | every copy stayed in its regions, and the revoked one exited with 3. A deputy can't heal a correction whose file list is lost, and is told who can |
| `autosend` | regions, `widen`, a restart without the flag, a rename, and versions by hand with regions, four copies or `--changes-only` | corrections kept the restriction and the copies |
| | used, unused, revoked, protected and browser links | each house was carried over or left out as by `send` |
| | a killed correction, and a revocation by the sender or a deputy, in either version, with or without a change to the card | the revoked person was out in all eight |
| | a killed first upload with a revocation or other regions; a cancelled base | held, or begun anew under the new terms |
| | a note of patterns that was deleted, emptied or overwritten, or lost with its folder | held in all four |
| | a pause for an urgent send, with a revocation and a change meanwhile | one correction, without that person |
| The page's new version | used, unused and revoked browser links, one with its own page, beside a link for the program | each house kept its own page, and the version was uploaded whole. With only the changes, the row failed |
| An update on the page | a pause for an urgent delivery, in the download or in the moves; then a resume, or a kill with a rerun, a revocation or a third version | wholly new in all eight, with the user's file and the cut file kept |
| `watch` | a `--changes-only` version behind an urgent one, with a cancelled base, a full disk and a kill | each was received once. A correction does not inherit `--urgent` |
| Buckets | corrections that shift and swap objects, with 12 runs under a timed kill; a renamed excluded object | exact, and the rename exited with 2 |
| `--ref` | a correction, other recipients, a revocation, lost lots, changed files | never a second delivery. It healed, or exited with 1, 2 or 3 |
| A gateway's certificate | the certificate replaced a minute before its key, and a download across the renewal | it kept the old one and warned, then served the new one. The download went on |
| Relays that are their own keepers | seven relays: one or all restarted or killed, three lost in turn, one back with half of its lots | three copies of every lot each time, and no extra one |
| An upgrade from f6dab36 | 12 relays, four of them late, under two senders and a watch; format 3 and two crashes under load | no command failed, and all 34 deliveries opened. So did an old half-done send and receive, a link and an upload link |
| | 72 relays, 24 never upgraded; format 3 during a 50+9 correction of an old delivery; 37 relays vanished | all three versions were healed and opened, and f6dab36 received the second |

## Leads with no time

- A real browser with a renewed certificate, or with a correction from the page; renewal by ACME.
- Whether the sender sees "paused" on real processes. A short wait signs nothing, and these were all short.
- An upgrade in which users of f6dab36 stay until after format 3, and one with gateways or outbound-only relays.
- Power cuts and partitions beside any of these, `heal` of 80+16, and buckets on SeaweedFS.
