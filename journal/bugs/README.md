# Bugs

One page for each cause, those that are not wholly mended first. Models found, mended and tested them all. A script that a page names is in `scripts/bugs`, unless [a Go test has taken its place](../fewer-scripts.md#dropping-scripts).

## Since commit bb3da490

Rows are those of the list of known bugs at that commit. The [README](../../README.md#known-issues) also has the open bugs for which no fix has been tried.

| Rows | Cause | State | Cost |
|---|---|---|---|
| A2 | [Full networks of 8 to 200 relays lost deliveries under the promised churn](churn-loses-among-few.md) | mended from 16 volunteers on, except where the floor for four steady servers decides | 16 volunteers admit an eighth of what they did, 64 under half, and 200 a tenth less. From 16 to 63 volunteers a package of 1 GB or more has a tenth more parity |
| A4 and parts of A13 | [A shortage withheld, kept and deleted the wrong third copies](shortage-and-third-copies.md) | mended in part. Regions and uplinks still hide a shortage | among very few volunteers, some third copies take room that second copies could use. An outage that deepens after its first hour can cost third copies, which are made again later. A roster's answer has one more field |
| A7 | [An ETag that outlasts an edit lost the edit, and gave wrong receipts](etag-outlasts-an-edit.md) | mended, except for an edit that keeps the ETag and the size within two seconds of the last write | one more request for each object that is replaced or has parts, and a second line of notes for each object. What bb3da490 noted is read once more, and so is an object whose join a stop has interrupted |
| A14 | [An update replaced an edited file of which the home had no checksum](edit-replaced-without-a-checksum.md) | mended, except where the times show nothing | a touched file needs `baton check` first, if the home has no checksums |
| B1 | [`autosend` sent what a person had kept back](card-sent-against-a-persons-will.md) | mended, but for a card that is copied and changed, and a next job that is mostly the last one's files | a consent for each late file of a card that a person has cancelled or corrected, and for a card whose recipients or patterns the command has lost |
| B2 | [Old files and a symlink's target went out](old-files-and-links-go-out.md) | mended. Access lists other than Linux's POSIX ones are not seen | where an access list is involved, only the recipient can enter the old files. A folder of old files must be renamed to be sent |
| A14 | [`autosend` did not wait for a clip in an excluded folder](clip-in-an-excluded-folder.md) | mended, except on a drive that is mounted in the excluded folder | without `--when`, each glance lists a card's excluded folders, and a file there that never rests keeps the card waiting |
| B6 (K11) | [A `revoke` that is cut short leaves a running correction's key to its person](killed-revoke-leaves-a-corrections-key.md) | open | none |
| B6 (K16) | [With wrong clocks, a deputy who was named again could cancel an earlier delivery](appointment-dated-after-the-removal.md) | mended, unless an earlier release names her again | naming a former deputy again reads each live delivery once more |
| B8 | [A saved password, a copied excluded file, and a contact's old key](leftovers-of-keys-and-patterns.md) | the first is mended, and the others in part | one more question after a sent file is restored from an excluded backup, and one for an old delivery to people who are no contacts. A changed file with the size of one in an excluded folder, and a new contact of a like name, cause one too |
| C2, and part of A11 | [Commands overlooked a package's other versions](versions-overlooked-each-other.md) | mended, but for two sentences of the page's form | a list reads a replaced delivery's successors if neither it nor the cache has them. A receive of a replaced version reads one more record, for 3 s at most |
| C4 | [A repeated `--ref` and a second network's link denied a live delivery](live-delivery-denied.md) | mended | a repeat without its files waits while the delivery is endangered |
| C6 | [`doctor` and `/healthz` passed a gateway that no browser could use](gateway-passes-without-browsers.md) | mended, except that `/healthz` does not see a reverse proxy that is down | behind a router without NAT loopback, `doctor` fails a sound gateway that takes only browsers |
| D3 | [A bucket's errors were repeated for ever, or were fatal though they pass](bucket-errors-in-the-wrong-class.md) | mended, except that a rerun can still take a killed run's late write for another program's, once | a source of keys that fails for over five minutes now ends a transfer with 75 |
| E1 and part of D4 | [A card went twice, stayed held, or lost its place](card-sent-twice-or-held-for-good.md) | mended. A card in line can still lose its place to the first try of a new card, and a correction at each try | a held card is scanned every five minutes. A card that is renamed during its upload starts anew |
| new | [A recipient's heal waits for relays that "do not answer", though all are up](heal-waits-for-holders-that-answer.md) | mended | none |
| new | [A guest who joins a renamed network makes links that nobody can open](joined-guest-makes-dead-links.md) | mended | none |
| new | [A hook that is stuck on the last event is never reported to the other hooks](stuck-ingest-is-never-reported.md) | open | none |
| new | [A new monthly limit or new hours make a relay rest at once, with no handing on and no warning](new-limit-rests-with-the-only-copy.md) | mended, but for a change of time zone alone, or one made with the upgrade | once after a change, a relay may work outside its new hours or beyond its new limit. `traffic.json` has two more fields |
| new | [A refused `join` leaves a key that blocks `key restore`](refused-join-blocks-the-restore.md) | open | none |
| new | [A run with other `--mail-events` uses up a mail's events](mail-for-other-events-uses-up-overdue.md) | open | none |
| new | [After one slip in a rescue's draft, the tools' advice keeps the network down for good](instead-can-never-rescue.md) | open | none |
| new | [Any file of the network lifts a restored folder's guard, so a removed gateway still comes back](any-file-freshens-a-restored-folder.md) | mended, except for an outdated file that knows all that the backup does | a list that was signed offline before the backup must reach the record nodes before their file counts |
| new | [Record nodes that wait to join outvote the real ones in the alerts](waiting-record-nodes-outvote-the-alerts.md) | open | none |
| new | [Taking the last member out of a group stops a watch for all its senders](emptied-group-stops-the-whole-watch.md) | open | none |
| new | [The same send starts anew if its group has changed, and waits behind its own upload](changed-group-waits-behind-its-own-upload.md) | open | none |
| new | [While a draft with a new key waits, the offline root can remove no gateway, and the advised step changes nothing](waiting-key-draft-locks-the-offline-root.md) | open | none |
| A1 | [The region with the better relays got all copies](region-with-the-better-relays.md) | mended | a send waits until the slower regions have one copy of each lot, and a small one uses two thirds of few relays. Keepers add a fourth copy to a lot that bb3da490 left in one region |
| A2 | [A late copy was ordered again from the same busy holders](late-copy-is-ordered-again.md) | mended | a relay that stalls gets the longer wait too. With 2 stallers among 40, 26 lots lost their last copy in two days, against 17, and no delivery was lost |
| A3 | [A holder off the roster stopped the repair of its lots](unlisted-holder-stops-repair.md) | mended | such a lot is ordered alone, and not with the others of its stripe |
| A3 | [A lost placement left a delivery `short` for good](lost-placement-is-short-for-good.md) | mended | one more copy of each of that holder's lots that lies outside its window |
| A3 | [A shortage put rebuilds off for ever](shortage-never-rebuilds.md) | mended | rebuilds come sooner while room is short |
| A3 | [After a crash, an old folder passed for the present one](old-disk-after-a-crash.md) | mended | none |
| A3 | [Rebuilds rested for a day](rebuilds-rest-for-a-day.md) | mended | three more orders before a lot with bad parity rests. A rebuild that waits for an input holds up its relay's other rebuilds |
| A5 | [Nodes that lacked the format were counted](old-nodes-counted.md) | mended | in format 3, a record node of f6dab36 no longer serves deliveries of format 2 either. A node that still runs bb3da490 does not see a new program's approval of `--format` until it is restarted. Four replies have a further field |
| A6 and part of A14 | [`autosend` called a card sent that had not gone](unsent-card-called-sent.md) | mended | each unsigned card takes a read of the record and a count of its copies at each start, hour and list. A hook misses a handoff that is no longer true. Without `--when`, an excluded file that keeps changing delays its card |
| A7 and A14 | [A rerun destroyed objects that had been moved back from the old files](note-stands-in-for-a-copy.md) | mended | a rerun lists the old files. An object that was copied back, or whose copy bb3da490 made, gets a second copy |
| A8 | [A queued download lost its data behind a partial partition](hold-needed-a-read.md) | mended | with a `--keep` under 30 minutes, or an end that is as near, a receive waits for its first read's confirmation and one write before it begins |
| A8 | [Terms were checked only when they were first set](terms-checked-once.md) | mended | `expire` reads the package's versions, as `cancel` does. `expire --keep` under a day exits 2 for a delivery with a browser's link |
| A9 | [A measured line was a hundred times too fast, or so slow that repair stopped](measured-line-is-wrong.md) | mended | a test with an outlying peer runs twice, so up to 200 MB. A line on which one peer truly takes most is underrated. A relay whose line is slower than its `--uplink`, or than 20 Mbit/s, is held back only by the queue that it causes, as before lines were measured |
| A9 | [Fast downloads spent the reserve for handing on](downloads-spend-the-reserve.md) | mended | users are refused up to a second sooner |
| A10 | [`heal` counted a holder that serves nobody](heal-counts-a-holder-that-serves-nobody.md) | mended | a false report lets a healer give a lot that has one holder one more. A recipient's gift needs relays of this release |
| A10 | [`heal` gave nearly every lot to a relay that asked](heal-gives-every-lot-to-a-relay-that-asks.md) | mended | a recipient's rerun may send some begun lots anew, if one relay had more of them than the parity |
| A10 | [`heal` overlooked damage that nobody had read](heal-overlooks-unread-damage.md) | mended | a new call. Each `heal` waits while the holders read all their lots of the delivery, which is three minutes for 11 GB on each (reasoned), and takes one more census |
| A11 | [A correction silently dropped people, or nearly all files](correction-dropped-people-and-files.md) | mended, but skipped names count as missing | a version that lacks over half of the files or bytes needs `--again`. Each correction reads the earlier listing from the home once more |
| A12 | [A browser kept a cut download as complete, and signed for a mixed folder](browser-kept-cut-and-mixed-files.md) | mended | a folder that has files of the user's inside the package's folder is refused, unless it is an unfinished download of that delivery |
| A13 | [A restart made keepers forget endangered lots](restart-forgets-endangered-lots.md) | mended | a keeper writes a small file every 15 s while one of its deliveries is in trouble |
| A13 | [Keepers that lie delayed repair three times as long as before](lying-keepers-delay-repair.md) | mended | among 64 holders, a sixth more audits (reasoned); under 24 holders, none. A standby that is cut off from under a quarter of the holders may give needless orders |
| B3, and part of A11 | [A link in other capitals outlived its house's revocation](link-in-other-capitals.md) | mended | two houses of one delivery, and two upload links, can no longer differ only in capitals |
| B4 | [A restored home, and a bucket, sent an excluded file](unknown-patterns-send-everything.md) | mended | a correction from a home that lacks the earlier send's notes needs `--exclude` or `--no-exclude` |
| B5, and the page's part of B4 | [The page's waiting Send outlived its form](waiting-send-outlived-its-form.md) | mended | a send whose count brings a new warning takes a second click |
| B6 | [A removed deputy got more than her slice](beside-a-former-deputys-slice.md) | mended | for each list of a former deputy, a node reads the records that still name her as a recipient |
| B7 | [A caller with no key could fill a gateway's memory](doors-that-wait.md) | mended | if 1,024 doors wait, the address with the most loses its newest, as if a dial had failed |
| B7 | [A second network with the same id got into a home](second-network-with-one-id.md) | mended | the first file with an id wins. If a copy's link comes first, the real network needs another home |
| C1 | [Buckets left out some of the folders' rules for updates](buckets-omit-rules-of-updates.md) | mended | a version with only changes lists its earlier copies once more. An update reads a changed or cut object that no note covers |
| C3 | [Slips were taken literally](slips-taken-literally.md) | mended | a plain rate up to 10000 needs its unit, and `--mail-events` takes only the command's own events |
| C5 | [`heal` refused a deputy or the right files, and gave advice that could not work](heal-refuses-who-could-heal.md) | mended | a recipient's home keeps the recipe of a `--changes-only` version |
| C7 | [Relays that repaired were reported as refusing](relays-that-repair-are-reported.md) | mended | a holder that only puts requests off is reported one lookup later |
| C9 | [A drive's hash list checked no card](drives-hash-list.md) | mended | the drive's history is read once for each card. One that can't be read holds them all |
| D2 | [A large receive into a bucket could not resume, and an update's copies never ended](bucket-at-the-limits.md) | mended | two copies of 1 GiB go at once, in place of 128. A server that hangs in a copy holds `--timeout` off for ten minutes, once |
| new | [A list dropped a contact whose name begins with `#`](contact-taken-for-a-comment.md) | mended | none |
| new | [A plain receive of the earlier version put a cut file back](earlier-version-put-a-cut-file-back.md) | mended | none |
| new | [A second `--exec` silently dropped the first](second-hook-dropped-the-first.md) | mended | none |
| new | [An approval of format 3 on a node that still runs bb3da490 says "approved", and status asks for it again for ever](approval-is-unseen-by-the-last-release.md) | mended | none |
| new | [An offline operator's folder signed by what was out of date](offline-folder-out-of-date.md) | mended | such a folder needs one `network update` before it signs offline. While a draft with a new key waits, it signs no invite offline |
| new | [An unquoted `--exclude *.xlsx` sent the spreadsheets](unquoted-pattern-sent-its-files.md) | mended | a file can no longer be sent both by itself and inside its folder |
| new | [Data was deleted under a receive that waited for its bucket](bucket-outage-loses-the-lease.md) | mended | none |
| new | [New record nodes brought back a removed gateway](new-nodes-brought-a-gateway-back.md) | mended | one more call in each merge of a node that has not caught up |
| new | [The old files had a file as it was before its owner's edit](seaweedfs-copies-the-former-bytes.md) | mended | an object that baton did not write is read once when it is set aside, and so is its copy |
| new | [The step that restores format 3 wipes a node's list of gateways, and a removed gateway serves again](mending-the-format-drops-the-gateways.md) | mended | none |
| new | [`report` overwrote a table to which the user had added a column](report-overwrote-added-columns.md) | mended | none |

## From commit f6dab36 to bb3da490

Most of these fixes replaced a guess by a rule, and [the journal's index](../README.md#rules-in-place-of-guesses) lists their pages. Two have pages here: [an update showed all as received](update-showed-all-as-received.md), and [a finished part showed as stalled](finished-part-showed-as-stalled.md).

## From commit 9f0f77b to f6dab36

The states in this table are those at f6dab36. Each page has its present state.

Rows are those of the list of known bugs at that commit: A for losses, B for leaks, C for wrong answers, D for hangs, E for other promises, T for tests and P for the page. [Their cost in time](../cost-of-the-fixes.md) was measured together. [Known issues](../../README.md#known-issues) describes the open ones for users.

| Rows | Cause | State | Cost |
|---|---|---|---|
| A16 | [A full network lost deliveries if churn stayed doubled for two days](days-of-doubled-churn.md) | mended on lines of the declared speed; slower ones were not measured | 200 relays of the simulated kinds admit a sixth less, and 2,000 still take the peak load. Where disks just match lines, over 16 volunteers admit up to 37% less, unless they give more disk. While a holder serves repair, users get just under a fifth of its full uplink, where one recipient got four fifths, and up to 15% of it can go unused |
| B11 | [A cheat stored several times its quota, and one recipient used up a relay's month](quota-and-month-used-up.md) | partly: the month is mended. A changed program can still store several times its quota on relays that have room | a user who has fetched a delivery many times is refused by a relay with a monthly limit, even by its last holder. One more file on such a relay |
| B13 of the list at 9f0f77b | [A small correction kept all of a cancelled version on the relays](small-correction-kept-a-large-lender.md) | partly: a correction that needs half of its lender or more still keeps all of it | a correction that cuts or changes more than half of its base is uploaded whole |
| B3 of the list at 9f0f77b | [A correction sends an excluded file that was saved and renamed](saved-excluded-file-is-sent.md) | open | none |
| D3 (K18) | [Relays ran out of connections at about 150 sends](uploads-take-all-connections.md) | partly: in a rush one modelled relay still closes 66 connections that are in use, where ten closed 6,648. The real run was repeated only at low rates | on a small network, sends beyond 128 to 256 wait in line, and only half as many begin within 30 s. A killed send keeps its place for 15 minutes |
| new | [104 relays jam on one machine](hundred-relays-jam.md) | open: the machine runs out of processor time, and retries then add to the load | none |
| D7 (K19) | [On a busy machine, `sent` and `inbox` overrun their time and call every delivery unknown](starved-list-overruns-its-time.md) | partly: a query now gives up in time, but with a fiftieth of a core or less it can be slow to exit | a client keeps up to 64 listed records in memory until their next read. A starved query exits 75 where it might have answered late, and needs `--timeout`. A query wakes 40 times a second |
| D9 (K21) | [A drain might never end under churn](drain-under-churn.md) | mended where the network has room for one more copy of the lots | a holder that reboots during another's drain gets the lots that they share copied once more. A drain that churn holds up copies its lots twice. One more field in an order |
| E4 (K26) | [A proxy could see a burst of failed logins](burst-of-failed-proxy-logins.md) | partly: a password that lapses within one round trip of a burst's start, or is refused only after 2 s, still fails for the whole burst | behind a proxy with a password, a connection that finds three others being opened waits for one acceptance, and at most 2 s |
| T1, T3, T4, T5 | [The tests asked for less than the promises](tests-weaker-than-promises.md) | partly: the race detector leaves out the record node and the whole networks, and one of the two old failures is still unexplained | 18 MB of stored networks, and more minutes of CI |
| new | [A deputy's dead cancel returns when she is named again](renamed-deputys-dead-cancel.md) | partly: open if the only node with her vote is down both during the removal and when she is named again | `deputy remove` asks every node once more about each live delivery, and waits up to 2 s for a silent one. Named again, she can't cancel that one delivery. Each dead cancel takes one of the member's 200 places, up to half of them. Naming her again asks and waits likewise. One optional field on the wire |
| new | [A removed deputy's finished edit was called a failure](edit-in-effect-called-a-failure.md) | partly: she still exits 1 if her revocation could not reach an unfinished correction, or if the removal never ends | a deputy's `revoke` and `cancel` read the record once more. One new call. A deputy who is removed just after her write waits up to a minute for that removal to end |
| new | [A middle relay with a small monthly limit passes almost nothing on](monthly-limit-chokes-a-middle-relay.md) | mended | downloads through it can spend two days' share of its month at once, and it then takes no lots for up to two days |
| new | [Keepers ordered needless repairs after a relay had lost the same lots twice](orders-go-on-after-an-old-disk.md) | mended | none |
| new | [A running watch kept a refused password](running-watch-keeps-a-refused-password.md) | mended | one more field in Go, `Mail.CurrentPassword`; the file is read for each mail |
| new | [A mail server's cut answer counted as a refused password](cut-answer-counts-as-a-refused-password.md) | mended | none |
| new | [A webhook was retried on a dead connection](webhook-retries-on-a-dead-connection.md) | mended | a new connection after each timeout |
| new | [`key restore` said that a lost key was there](restore-says-a-lost-key-is-there.md) | mended | none |
| new | [A second folder's `received` had the first one's id](second-received-has-the-first-ones-id.md) | mended | each `received` reads the log once for each other folder of the same watch |
| new | [A run by hand in a new folder hid its events from the hook](look-by-hand-in-a-new-folder-hides-events.md) | mended | a hook's first run in a folder reads the log once more for each of its earlier folders |
| new | [Partial data outlived a cancel while its drive was away](partial-data-outlives-a-cancel-while-unmounted.md) | mended | one `stat` of the folder for each look; the records of ended, unreceived deliveries are read again after each change of the folder, and once at the start |
| new | [Mails gave every size as 0 B](mail-gives-every-size-as-zero.md) | mended | none |
| none; caused by the fix in 8bc528ea | [A stopped update took its own folder for another](stopped-update-disowned-its-own-folder.md) | mended | five more syncs for each update, and an empty hidden file in its folder meanwhile |
| none; caused by the fix in d5eddf55 | [The times of old notes vouched for a tagged file](old-notes-vouched-for-a-tagged-file.md) | mended, by undoing that proof | a part that 9f0f77b took, or an edited file's neighbour, again needs `--replace` once the relays no longer give its version |
| none; caused by the fix in e78970dd | [An update's marker kept a cut folder](marker-kept-a-cut-folder.md) | mended | one more synced note for each read-only folder that is tried |
| A1 and A2 (P1, P2), C2 (P8, P9), C12 (P10, P11, P17, P18, P20) | [The page offered the wrong folder for an update, and forgot that it was one](page-updates.md) | mended | one read of the file list before an update is queued |
| A1 of the list at 9f0f77b | [An update replaced the user's own files](update-replaced-own-files.md) | mended; a part that 9f0f77b took needs `--replace` if the relays no longer give its version | each replaced file is read once more, and twice if it has another size than the new one and has lost its time. Every receive computes two CRCs (12 GB/s on one core) and syncs one more small file. The first update of a folder that 9f0f77b received reads all of it. An edited or damaged file now needs `--replace`, and another home needs `check` first |
| A2 of the list at 9f0f77b | [Consent for one file deleted others](replace-deleted-unnamed-files.md) | mended | none |
| A3 | [Relays whose hours ended together rested with a delivery's only copies](rest-with-the-only-copies.md) | mended | relays that work all day get more of the lots. A relay with hours may rest earlier. Admission computes up to 24 limits for each roster, and refuses more networks |
| A4 | [A drain said "safe to delete its folder" while the relay had a delivery's last lots](drain-called-safe-with-the-last-lots.md) | mended | an outbound-only relay with lots now needs the record nodes to end a drain, as other relays did. A withdrawn relay with lots can't drain. Withdrawing any relay that has not drained needs `--undrained`, and so does any relay while the record nodes are not upgraded. One new call |
| A5 | [Removing a deputy brought her failed edit to life](removal-revives-a-failed-edit.md) | mended | `deputy remove` fails while a cancel of hers may have its votes, until that delivery ends. An overruled expiry is restated as the time that is left |
| A6 of the list at 9f0f77b | [Widening a correction left its borrowed data restricted](widen-left-borrowed-data.md) | mended | `widen` takes several deliveries, and refuses one of two live versions that share data. Record nodes of 9f0f77b refuse to widen an ended lender, and the command then says so. A few more reads for each `widen` |
| A7 | [Withdrawing a deputy deleted the sender's delivery](withdrawn-deputys-link.md) | mended | such a delivery stays on the sender's quota until the link is revoked or the delivery expires |
| A8 | [Data was deleted under a download that a lease should have covered](deleted-under-a-lease.md) | mended | data stays for up to 45 minutes after any download, however small the package. Each download signs one more statement. A quick part, or a quick second fetch, waits one more round trip |
| A9 of the list at 9f0f77b | [An update could stop half old and half new](update-stopped-halfway.md) | mended | one synced file, and one more rename for each replaced or cut file, between which its name is missing. A rerun reads the staged files that had not moved. A cut file that can't be moved now fails the update, where it used to stay |
| A10 of the list at 9f0f77b | [An update deleted a file of the new version, or one that was put back](update-deleted-wrong-files.md) | mended, but for a copy that can't be told from a folder with a restored file | if a version only cuts files, a copy that missed it keeps and names them unless its change times show that they never left |
| A11 of the list at 9f0f77b | [A receipt was signed over a write that baton had stopped looking for](touched-file-hid-a-rewrite.md) | mended | a receive beside a program that touches the files at each of three reads exits 5. Up to two more descriptors for each large file under way. Without reliable change times, as on exFAT, sshfs, tmpfs and overlayfs, all wanted files are read once more |
| A12 of the list at 9f0f77b | [A part of a changes-only version destroyed bytes that the rest needed](part-of-changes-barred-the-rest.md) | mended | an urgent part of such a version must go into another folder |
| A13 of the list at 9f0f77b | [A correction dropped a longer term](correction-dropped-a-longer-term.md) | mended | optional fields in the journal, and one synced write and one read for each restart |
| A14 of the list at 9f0f77b | [A correction's scratch file filled the disk, and a stop lost it](correction-filled-the-scratch-file.md) | mended | a few round trips for each round: at most 64 rounds up to 64 GiB, and one for each GiB of mixed pieces beyond. A round also ends at half of the drive's spare room, so a nearly full drive has many |
| A14 | [A gateway never let a link's house fetch a correction](gateway-refuses-a-guest.md) | mended once the record nodes are upgraded | none |
| A14 | [Someone who was added as a correction began could never receive it](add-before-the-version.md) | mended for additions from now on | `add` waits up to a minute for a send that has put only its offer on record, and then exits 1 |
| A15 of the list at 9f0f77b | [The handoff rested on old checks](handoff-rested-on-old-checks.md) | mended | one more look at the names and times of all the source's files for each try to certify |
| B1 | [A revocation missed a correction that was under way](revocation-misses-a-correction.md) | mended | `revoke`, `add`, `cancel` and `widen` list the user's deliveries, and read each one once in a home's life. A correction lists them four times, and names its recipients a few round trips later |
| B2 (P4), B3 (P3, P5), A13 (P6), C1 (P7), C12 (P12, P19) | [A correction from the page was more open than the version that it replaced](page-corrections.md) | mended | the dialog's count of files reads the record. Go gains `Client.LastLink`, since the page uses only the public package |
| B2 | [A group, a link or a later version undid a revocation](revocation-is-undone.md) | mended | a group that was revoked as a whole no longer comes back as a group. A home reads its released deliveries of a path once more, since their cached answers followed the old rule |
| B3 | [A correction was more open than the version that it replaced](correction-is-more-open.md) | mended | one small file for a send with `--exclude`, and the flag `--no-exclude`. The first correction of such a send by an earlier release must repeat the patterns |
| B4 | [Someone stayed a deputy though the commands said otherwise](deputy-outlives-her-removal.md) | mended | one more round trip when the nodes disagree about a deputy. Removing someone who never was a deputy uses one of the member's 200 places |
| B5 | [A former deputy's recipient got the correction](deputys-pick-is-inherited.md) | mended | up to six more queries for a correction of a sender who has had deputies. `deputy remove` reads each live delivery's other versions |
| B6 | [A restored or upgraded home sent to someone whom it had revoked](home-without-paths-regrants.md) | mended | every new send and dry run with recipients first lists the key's deliveries, which is one round trip and 32 bytes for each from each node. Such a home needs one `--again` for each revoked person, even for other files |
| B7 | [`--exclude` sent a file that a pattern named through an unseen symlink](exclude-through-unseen-link.md) | mended, except for a symlink on another drive that is not sent | an excluded folder's names are listed if another pattern leads into it, and that pattern's last name matches something that is sent. One more library, for the table of mounts |
| B8 of the list at 9f0f77b | [A widening slipped past a correction that was starting](widen-slipped-past-a-loan.md) | mended | two more reads of the record in each run of a restricted correction |
| B8 | [A restricted delivery's pieces passed relays and gateways outside its regions](restricted-pieces-passed-outsiders.md) | mended | repair from a holder with no open port waits until a callback works. A restricted transfer makes one more call to each gateway at its start, and one a minute |
| B9 | [A new root key signed a stale list of gateways](stale-list-of-gateways.md) | mended. An offline folder that is given `--add` or `--remove` still changes the list that it has, and prints it | a folder with a stale list runs `network gateways` twice |
| B10 | [A slow paste spilled a link into the shell](slow-paste.md) | mended | the prompt ends 0.3 s after Enter |
| B10 | [Another user's words reached an event's text, and were decoded in a mail's subject](others-words-in-events.md) | mended. A correction that the user sends signs its inherited names anew, so a name by the user's own deputy then counts as the user's | `text` and `BATON_RECIPIENT` show an id for a colleague's link or team. `recipient.name` still has the name |
| B12 | [A house could not cancel once the maker of its upload link was withdrawn](house-cannot-cancel.md) | mended | none |
| C1 | [A correction of several paths failed with "0 recipients were named"](correction-of-several-paths.md) | mended | none |
| C2 of the list at 9f0f77b | [Cut files stayed, and the list of changes was wrong](cut-files-stayed.md) | mended | `check` now counts a resource fork that was not sent as an extra file |
| C3, and D7 for `watch --once` | [Events depended on the life of one process](events-depend-on-one-process.md) | mended | after a retry, a hook gets all later events of that delivery again. A hook that is used again after a pause gets all that it has missed |
| C4 | [A team's second signer was shown with an older version](teams-second-signer.md) | mended | none |
| C4 | [Someone who was added during a correction was left out of it unsaid](added-during-a-correction.md) | mended | none beside [the list that `add` now reads](revocation-misses-a-correction.md) |
| C5 of the list at 9f0f77b | [A correction with all its copies was short](borrower-judged-by-lenders-copies.md) | mended | none |
| C6, T2 | [`status` said `safe` though a holder was silent to recipients, or sent them wrong bytes](safe-though-a-holder-serves-nobody.md) | mended | a recipient whose firewall blocks one holder gets that holder's lots one more copy. A download that has seen wrong bytes may end a second later |
| C7 | [One withdrawn colleague spoiled an upload link](withdrawn-colleague.md) | mended | a send by a link looks each of its recipients up twice more |
| C8 of the list at 9f0f77b | [A changes-only version called files missing that were there](changes-only-called-files-missing.md) | mended | none |
| C9 (K14, K15) | [An unfinished correction showed a wrong size, and a refused one stayed unmentioned](unfinished-correction-misleads.md) | mended | in another home of the sender, a delivery's size is `unknown` until its version or a recipient is on record |
| C9 of the list at 9f0f77b | [A late edit of an expired lender exited 0](late-edit-of-an-expired-lender.md) | mended | none |
| C9, K13, K16 | [A removed deputy's exit code, the log's order and other small false words](small-false-words.md) | mended, except that a dry run reads no files, and so can't see bytes that changed behind the same sizes and times | a refused edit reads the record once more |
| C10 | [`doctor` failed a record node behind a router without NAT loopback](doctor-without-nat-loopback.md) | mended | one new call between record nodes |
| C11 | [A whole link was called mistyped, and some saved links were not read](link-beside-a-mention.md) | mended | none |
| C12 (P14, P15, P16, and most of the smaller ones) | [The page dropped a warning, misnamed an ending and miscounted a part](page-small-false-words.md) | mended | none |
| D1 | [A middle relay never stopped, once a relay that it spliced to had frozen](middle-relay-never-stops.md) | mended | none |
| D2 of the list at 9f0f77b | [A correction waited for its lender without end](correction-waited-without-end.md) | mended | a synced write for each count that finds a borrowed lot short. A relay that copies such a lot also dials its silent holders |
| D3 | [A busy gateway starved a latecomer](gateway-shares-turns-not-bytes.md) | mended | a caller who leaves a gateway or a middle relay wastes the rest of one turn, at most 18 kB |
| D3 | [Two downloads shut everybody else out of a gateway](gateway-keeps-first-comers.md) | mended. A gateway with fewer than five connections for each member at work can't give everyone a quorum at the same moment | a full gateway closes connections of whoever has most, and what was under way on them is sent again. A transfer that it has refused keeps to fewer connections for ten minutes. Members together have at most 10,240 connections, not 12,288 |
| D5 | [A proxy's limit on connections stopped a transfer, with a false hint](proxy-limits-connections.md) | mended, for proxies that answer a further request with an HTTP status below 500. One that answers 503 or hangs up still looks like a node that is down | a refused address costs one more request to the proxy. A transfer that has met the limit keeps to fewer connections for ten minutes |
| D6 of the list at 9f0f77b | [A hung share where an earlier version went stopped a download](hung-share-stopped-a-version.md) | mended | 15 s for each silent place, and one more copy in memory of what is read from another folder |
| D7 | [With old relays, a link's receive with a short timeout never succeeded](link-trial-outlasts-the-timeout.md) | mended | a link is used without a trial of its folder sooner: at once if no relay gives the file list and one is older, and otherwise after half of a `--timeout` below two minutes |
| D8 of the list at 9f0f77b | [One node's lone expiry left a lender with no node to spare](lone-expiry-of-a-lender.md) | mended; an expiry that a node of 9f0f77b signed alone stays on record | a new call between record nodes, about 35 of them for each expiry among five nodes. While too few nodes are upgraded, a lender's expiry may be late |
| E1 | [Mail locked accounts, and failed with strict or odd servers](mail-and-strict-servers.md) | mended. Only mocks were tried | after a refusal, the same password rests for 15 minutes, even if the server's side is mended sooner |
| E2 | [A link that a correction had carried over could not be replaced](carried-link-cannot-be-replaced.md) | mended | none |
| E3 | [UPnP mapped the port on a line that was not in use](upnp-on-the-unused-line.md) | mended. Behind a second router, two connected lines can't be told apart, and the first that accepts is taken | two more questions for each line at each renewal, if the router lists more than one |
| E5 | [The documents contradicted each other, or the program, in 28 places](documents-disagree.md) | mended where the sentence was wrong. Five places wait for bugs that have their own pages | none |
| E6 of the list at 9f0f77b | [An update could delete files that a send now skips](update-deleted-skipped-files.md) | mended | none |
| E6 | [On Windows, the last rename could replace a file that had just appeared](windows-rename-replaces.md) | mended. No real Windows has run it | none |
| new | [A Go program's log showed links and their passphrases](logged-links.md) | mended for every type that the package returns. A caller's own struct that holds a link is still logged by its JSON form | lists of links and of upload links have the named types `Links` and `Requests` |
| new | [Silent holders give `lost` once the roster has dropped them](silent-relays-give-lost.md) | open: the fix was undone | none |
| new | [Revoking a link's owner bars the house's other members](link-owner-takes-the-team.md) | mended | one more statement for such a revocation |
| new | [A send that had only made its offer was listed as empty](stopped-send-had-no-size.md) | mended | in a proof, and in another home of the sender, such a delivery has no `bytes` in JSON, and 0 in Go |
| new | [A clock that was set as a receive began put `collected` after `signed`](clock-step-during-a-survey.md) | mended | none |
| new | [A clock that was put right during an upload misdated the certificate](mended-clock-misdates-a-replacement.md) | mended | one more round trip for an upload of over a minute |
| new | [A correction missed a term that the replaced version got during its upload](correction-missed-a-later-term.md) | mended | two more reads of the record at a correction's handoff |
| new | [A correction of 9f0f77b was finished with a weak link, or without someone whom it named](upgraded-correction-misjudged.md) | mended | such a rerun exits with 2 until the sender cancels the upload, or accepts its links with a flag |
| new | [A correction that expired before its send ended was called "replaced already"](expired-correction-blocked-its-send.md) | mended | one query for the time, if a later version has an expiry |
| new | [A correction was certified on the receipts of dead relays](certificate-on-old-receipts.md) | mended | one more roll call when the checks at the handoff take over ten seconds |
| new | [A correction's --regions dropped the inherited --volunteers](correction-dropped-the-other-list.md) | mended | a correction can no longer shed one list by giving the other; it must give a longer list |
| new | [A deputy's addition undid the sender's revocation in every later version](deputy-lifts-a-bar.md) | mended | a deputy who can't read an earlier version must add newcomers by name |
| new | [A displaced hook lost its events in a new folder](displaced-hook-in-a-new-folder.md) | mended | none |
| new | [A fast clock let a removed deputy's recipient get the next version](wrong-clock-passes-the-deputy-guard.md) | mended | none |
| new | [A former deputy's unused link was inherited](former-deputys-link-is-inherited.md) | mended | none |
| new | [A link that was replaced with other capitals left its house barred](capitals-keep-a-house-barred.md) | mended | none |
| new | [A list's old id passed the check of its name](list-name-spelled-otherwise.md) | mended | none |
| new | [A new delivery did not name those who were added to a finished one](new-delivery-dropped-the-added.md) | mended | none |
| new | [A new root key signed a list of gateways that nobody had seen](new-key-signs-an-unseen-list.md) | mended. A list that an earlier release had adopted counts as seen | an empty file, `gateways.unseen`, in the operator's folder |
| new | [A refused `add` changed the record](refused-add-changes-the-record.md) | mended | one optional field in a write, which older nodes ignore. After the handoff, each node reads from a quorum before it stores an `add` or a `revoke`, so those take one more round trip among the nodes, and wait while the nodes can't reach each other |
| new | [A relay that was leaving for its hours kept no reserve of its monthly limit](end-of-hours-drops-the-reserve.md) | mended | none |
| new | [A removed deputy's edit retried the same replies without end](stale-batch-is-retried.md) | mended | a read of a batch that has failed asks every node again |
| new | [A repeated `add` printed a link that had already lapsed](repeated-add-gives-a-lapsed-link.md) | mended | each failed `add` of a link that lapses counts toward the delivery's 2,000 namings, on the nodes that voted for it |
| new | [A repeated `revoke` barred nobody, and a repeated `add --to-link` let nobody back](repeated-edit-changes-no-bar.md) | mended | such an edit begins `--keep` anew, and so it does an unused link's time limit |
| new | [A repeated revoke missed a correction that had made no offer yet](repeated-revoke-misses-a-correction.md) | mended | none |
| new | [A restored invite key's new invites collide with its unused ones](restored-invite-key-spoils-its-invites.md) | mended for invites that are signed from now on | an invite key can't sign offline, or before the record nodes are upgraded. One write of the record for each of its invites, and two more reads for each 256 places that are left |
| new | [A restored record node that nobody reached called itself healthy](restore-undoes-a-move.md) | mended | none |
| new | [A resumed --again settled nothing, and did not name the added](resumed-again.md) | mended | one more optional field in a send's journal |
| new | [A revoked house came back as a team, with a new member, or with other capitals](revoked-house-in-another-form.md) | mended | revoking a team's last member bars the team's name too |
| new | [A row that began with `########` and a tab was dropped](row-of-hashes.md) | mended | a comment of several `#` and a tab is now refused |
| new | [A send that could never fit its quota first cancelled an upload, or used a link](quota-refused-too-late.md) | mended | none |
| new | [A send that failed settled a revocation](failed-again-settles.md) | mended | a send that is interrupted and resumed settles nothing, so `--again` is needed once more |
| new | [A send that was paused past its expiry made a second delivery](paused-send-delivered-again.md) | mended | such a send exits with 1 |
| new | [A send with --again cancelled an upload of the same sizes](again-cancelled-an-upload-of-the-same-sizes.md) | mended | when `--again` is added to a command, its upload goes on only after the scan and the comparison |
| new | [A send with --again took over an earlier upload](again-took-over-an-upload.md) | mended | with `--again`, an edited upload is not resumed |
| new | [A send without --replaces could name a revoked team](plain-send-named-a-revoked-team.md) | mended | such a send exits with 1 until it has `--again` |
| new | [A sender's watch that began offline hid an expiry](sent-watch-begun-offline.md) | mended. A cancel has no date, so that of an older delivery before the first look still gives no event | none |
| new | [A stopped merge asked for its room again](stopped-merge-wanted-room-twice.md) | mended | none |
| new | [A watch that began offline hid an expiry](watch-begun-offline.md) | mended. A cancel has no date, so one from before the first look still gives no event | none |
| new | [A widen of two versions advised a needless send](widen-advised-a-needless-send.md) | mended | none |
| new | [A withdrawn member kept its upload by a link](withdrawn-uploader.md) | mended | none |
| new | [A wrong clock dated what others judge](wrong-clock-dates-statements.md) | mended | one round trip for a cancel, for each delivery in `deputy add`, and for a small correction; none for a first send |
| new | [After "the source changed", a rerun dropped a longer term](changed-source-dropped-a-longer-term.md) | mended | one synced write and one read when a send fails in this way |
| new | [After a deputy's removal, a correction inherited only the time that was left](correction-inherited-a-remainder.md) | mended | a version that was given 30 days, and two more on its last day, passes on 30 days and not two |
| new | [After an upgrade, a correction's rerun dropped a revocation or made one](upgrade-during-a-correction.md) | mended | one more look at the series for each correction |
| new | [After an upgrade, a rerun kept a flag that was dropped](upgraded-rerun-kept-a-dropped-flag.md) | mended | a few bytes in a correction's journal |
| new | [After an upgrade, a rerun revoked a team that --again had let in](upgrade-revokes-a-pardoned-team.md) | mended | none |
| new | [After an upgrade, one run by hand took a hook's events](upgraded-hook-loses-events.md) | mended, unless two other programs run before the hook's first run after the upgrade | where the old hook is unknown, as in `watch --sent`, the second program or address gets the events since the upgrade again |
| new | [An inherited pattern cut a wanted file, or let an excluded one through](inherited-pattern-is-guessed.md) | mended | after a rename or another change of the paths, patterns with a slash must be typed again |
| new | [An inherited pattern missed a folder that had become a part of the package](inherited-pattern-loses-its-folder.md) | mended | such a send asks for the patterns |
| new | [An inherited pattern missed files that had moved inside the package](inherited-pattern-misses-moved-files.md) | mended | the note of the patterns lists what they left out, and the earlier listing is read once more. A new file with the name of an excluded one makes the send ask for the patterns |
| B3 of the list at 9f0f77b | [A correction sent an excluded folder that had been renamed](renamed-excluded-folder-was-sent.md) | mended | a send examines each excluded entry, and keeps about 16 bytes for it. A correction with inherited patterns examines each entry once more. It asks for the patterns if an excluded folder was deleted and another folder is new |
| none; caused by the fix in 309b958a | [An excluded hard link stopped a correction](hard-link-stopped-a-correction.md) | mended | a send that leaves anything out examines each entry once more |
| new | [An invite key could not withdraw its unused invite by serial](invite-key-cannot-withdraw-by-serial.md) | mended | none |
| new | [An upload link for a misspelt region drew no warning](upload-link-for-no-relay.md) | mended | one more fetch of the roster for a restricted link |
| new | [Inherited links could not be given a passphrase or a time limit](inherited-links-refuse-protection.md) | mended | none |
| new | [Invites that a key's new limits had voided were listed as good](invites-lists-what-a-changed-key-voided.md) | mended | none |
| new | [Letting a house back restarted its link's time limit](add-restarts-a-links-limit.md) | mended | a correction that 9f0f77b sends after such an `add` inherits the shorter remainder |
| new | [New record nodes called data lost whose holder was only away](new-record-nodes-call-resting-data-lost.md) | mended | after most nodes are replaced, a receive waits for data that is truly lost, where it might have given up |
| new | [No alert fired for a relay whose disk went while it rested](no-alert-for-a-missing-disk-at-rest.md) | mended | one rule |
| new | [No alert fired though no send could be admitted](no-alert-when-no-send-is-admitted.md) | mended | two gauges and two rules |
| new | [One fast clock made a later offline removal of a gateway do nothing](fast-clock-keeps-a-removed-gateway.md) | mended | none |
| new | [One file was signed for under two names](one-file-signed-as-two.md) | mended | none |
| new | [One liar and one slow node failed a send by upload link](liar-failed-a-send-by-link.md) | mended | a lookup that is refused for another cause, while the link is usable, fails half a minute later |
| new | [One sender's whole lots shut other senders out of a relay with a slow disk](whole-lots-shut-out-other-senders.md) | partly: 33 invites can still do it | one invite may fill 3,136 lots at once on a relay, where it could fill 3,584 |
| new | [One withdrawn recipient blocked a correction for everyone](withdrawn-heir-blocks-a-correction.md) | mended | one more query for a correction that inherits its recipients |
| new | [Putting a slow clock right ended a waiting receive](clock-step-ends-a-waiting-receive.md) | mended | a computer's sleep no longer counts toward the three days |
| new | [Removing a deputy could expire a delivery at once](removal-guessed-the-time.md) | mended | such a removal waits until the record nodes tell the time |
| new | [Removing a deputy revoked the sender's own links](unused-links-count-as-one.md) | mended | none |
| new | [Restarts kept a failed edit alive](restarts-keep-a-dead-edit-alive.md) | mended | one optional field in a merge, which older nodes ignore |
| new | [Revoking a team's last member revoked the successor](leaver-took-the-team.md) | mended | one more statement when a team loses its last member. Old record nodes and readers accept it |
| new | [Revoking one person revoked a whole team](revoke-takes-another-name.md) | mended | a member whom a group or a list holds only by id no longer takes a link that has its contact's name, just as a typed id does not |
| new | [The advice to replace a link could delete the data, or drop its protections](advice-to-replace-a-link.md) | mended | with a keep period under a day, the advice has four steps |
| new | [The handoff overrode a correction's own expire](handoff-overrode-an-expire.md) | mended | one more optional field in a send's journal |
| new | [The handoff undid a deputy's add](handoff-undoes-a-deputys-add.md) | mended | none |
| new | [The list of changes lost the bytes of names that are not UTF-8](changes-lose-bytes.md) | mended | none |
| new | [The operator was not told of a correction whose borrowed data was lost](operator-overlooked-a-lost-correction.md) | mended | a second sample in each pass for each correction that borrows |
| new | [The operator's folders missed the gateways](operator-and-gateways.md) | mended | `invite` takes one more round trip, or 3 s more if the nodes are silent |
| new | [The part that completed a folder listed only itself](last-part-listed-only-itself.md) | mended | none |
| new | [The report called two corrections "this one"](twin-in-the-report.md) | mended | none |
| new | [The spare key's folder gave new volunteers the names of old ones](spare-key-repeats-names.md) | mended | a few reads and a write of the record for each group's invite. A spare's folder, a restored one, or one made before b613c1b can't sign such an invite offline. A group's newcomer makes each node read that group's members, and keep one more row |
| new | [Two corrections that ended together drew no warning](twin-corrections-drew-no-warning.md) | mended | one more read at the end of a correction; both sends may warn |
| new | [Two short blips were reported as an outage](two-blips-make-an-outage.md) | mended | `spells.1` is written at each look while trouble lasts |
| new | [With a slow clock, `log --since` left out the send's own offer](slow-clock-drops-the-offer-from-log-since.md) | mended | with a slow clock, `--since` may list an offer or a local line that is too old |
| new | [With a slow clock, the later copy of a relay stopped the running one](slow-clock-lets-a-stale-twin-win.md) | mended | one optional field in the twins' call |
| new | [`--follow-links` sent an excluded folder, and took in the hash list](followed-link-into-excluded.md) | mended | with `--follow-links`, each pattern takes one more pass over the names |
| new | [`check` counted a skipped partial folder as extra](partial-folder-counted-as-extra.md) | mended | none |
| new | [`doctor` passed a gateway that nobody could reach](doctor-passes-an-unreached-gateway.md) | mended | one more connection in `doctor` |
| new | [`doctor` passed a record node to which no user could connect](doctor-passes-a-node-behind-a-shut-firewall.md) | mended | one new call between record nodes; without NAT loopback, `doctor` passes only once a peer is upgraded. Each health check costs up to two handshakes with each peer |
| new | [`doctor` passed a withdrawn relay at rest if it had been restored](doctor-passes-a-restored-withdrawn-relay.md) | mended | the words of one refusal are now part of the protocol |
| new | [`doctor` passed a withdrawn relay while it rested](doctor-passes-a-withdrawn-relay-at-rest.md) | mended | none |
| new | [`network status` exited 0 once every delivery was lost](no-relay-exits-0.md) | mended | none |
| new | [`record set` deleted a new node's draft](record-set-drops-the-draft.md) | mended | none |
| none; found after the list at 9f0f77b | [A half-updated folder lost its plan while it had another name](folder-set-aside-lost-its-plan.md) | mended | each receive into that destination warns until the folder is back or the hidden folder is deleted |
| none; found after the list at 9f0f77b | [A refusal left out the check that would have cured it](refusal-omitted-the-check.md) | mended | a home that was too full to keep its sums still needs that `check` |
| none; found after the list at 9f0f77b | [A second plan left out what the first had removed](second-plan-forgot-the-removed.md) | mended | none |
| none; found after the list at 9f0f77b | [A stopped update mixed a folder that had been restored](old-plan-mixed-a-restored-folder.md) | mended | after a kill, each updated file that kept its size is read once more. Restoring or removing one updated file takes the whole update back |
| none; found after the list at 9f0f77b | [An open file made a stopped update's rerun ignore its timeout](held-file-hung-a-rerun.md) | mended | none |
| none; found after the list at 9f0f77b | [Going back to the first version destroyed an edited file](going-back-destroyed-an-edit.md) | mended | once a first version is replaced, repairing any copy of it needs `--replace`. Going back past a missed version reads all file lists in the home. Receiving a later version syncs one more small note |
| none; found after the list at 9f0f77b | [The rerun of an update took nothing back when a move failed](failed-rerun-took-nothing-back.md) | mended | if the delivery has ended, a passing failure in the rerun leaves the earlier version for good |
| new | [No alert fired for shut record nodes, or for lots that were missing at a start](alerts-missed-shut-nodes-and-missing-lots.md) | mended | operators must install the rules again |
| new | [A record node whose store was gone counted as up until somebody wrote](record-node-without-a-store-was-up.md) | mended | a record node reads its store's marker whenever it judges its own state |
| new | [A hung store hung the relay's commands and its health check](hung-store-hung-the-commands.md) | mended | a disk that needs over 4 s to show a small file is reported as not answering |
| new | [A mount point that `/etc/fstab` named through a symlink guarded nothing](fstab-symlink-guarded-nothing.md) | mended | none |
| new; caused by a fix | [A failed `network invite` used up an invite key's places](failed-invite-used-up-places.md) | mended | a small file for each failed invite; a copy of the folder still skips those places |
| new | [A relay takes the store that it emptied itself for an unmounted one](emptied-store-taken-for-unmounted.md) | mended | an empty file and a sync for each lot that is deleted while the list can't be saved |
| new | [A send of several paths took along an excluded file's resource fork](fork-of-an-excluded-path.md) | mended | none |
| new; caused by a fix | [After a rerun with other patterns, a correction denied having any](rerun-lost-the-patterns.md) | mended | none |
| new | [Three events missed what had happened in between](events-missed-a-second-turn.md) | mended | one more look at the record after each download of a watch. A team that was revoked in steps gets one more event after the upgrade |
| new | [An interrupted `relay drain` never told that the drain had ended](finished-drain-never-told.md) | mended | one more small file |
| new; caused by a fix | [What a deputy's removal restated passed for a new decision](restatement-taken-for-a-decision.md) | partly: mended, but a recipient still sees a restated term as a change | each restatement takes one to three more of a delivery's 4,000 revocations |
| new | [A team of one came back without its member](team-of-one-came-back-empty.md) | mended | one more statement in the revocation of a team of one |
| new | [Going back deleted a file that the user had put back](going-back-deleted-a-restored-file.md) | mended, but for a version that was wholly undone, or finished from its plan after it had ended | a folder that can't be told from a later version may keep a cut file, which is named. Each whole receive syncs one more small file, and an update up to three |
| new | [The run that advised putting a folder back dropped its plan](advice-to-put-a-folder-back.md) | partly: the plan is still dropped if the delivery is live, and now and then just after its end | none |
| new | [A send did not know the drive of a file that a followed link led to](followed-files-drive-was-unknown.md) | mended | a scan looks once at each folder above a followed file. A stopped send with such a link to another drive reads its files again after the upgrade |
| none; caused by the fix in 7d0c4e71 | [Revoking an overruled newcomer exited 0 and barred nobody](late-revoke-of-an-overruled-newcomer.md) | partly: commit 9f0f77b still does it | none |
| none; caused by the fix in a6bc36ca | [A stale note of an arrival kept a cut file](stale-arrival-kept-a-cut-file.md) | mended | none |
| new | [A hook misses a try that came before its last run in the old folder](try-before-the-last-old-run.md) | open | none |

## Before commit 9f0f77b

Rows are those of the list of known bugs at commit da7122e: T for tests, A and P1 to P5 for losses, B and the other P for wrong answers, C for hangs, D for other promises, and K for those with no script.
The scripts about reruns and revoked recipients went with [their rules](../send-never-edits.md).

| Rows | Cause | State | Cost |
|---|---|---|---|
| K6 | [In simulation, doubled churn on a full network lost deliveries](doubled-churn-loses.md) | mended; where many relays are outbound-only, by admitting less | while a relay fetches a last copy, its repair uses at most 90% of its declared link. With half of the relays outbound-only, about 15% less is admitted |
| K2, X9 | [Queries gave up though a quorum was running](queries-give-up.md) | mended: record nodes that are short of CPU answer as many as they can, and tell the rest that they are busy | a call a second to a node that is down, while a round waits for a silent one |
| K5 | [Liars in a change of epoch could freeze deliveries, or hide a release](liars-in-a-change-of-epoch.md) | partly: what is left takes more than f faulty nodes in one epoch, and is a stated limit | a signature for each node and release. A change waits 3 s for a dead node if a release is half voted |
| K7 (damage before an upgrade) | [Damage from before a record node's checksums is summed as it is](old-damage-blessed.md) | partly: no fix is possible for a node's own notes, which the script flips | one more pass over the store, in the background, at an upgrade from before da7122e |
| none | [A liar could date a link, and an expiry went back and forth](times-that-move.md) | mended, for links that are signed for from now on | a new term ends up to a second later. Each node signs one more stamp for a link. Commit 2609d00 can't read a record in which a link's owner has signed |
| K8 | [A proof with files gave its key to whoever could guess 32 ranges](proof-opens-for-other-files.md) | mended; proofs that were already given out stay as they are | `verify --files` reads the files twice, and earlier programs can't read the new proofs; a send that is resumed after the upgrade reads again what it had read; a sender's home from before it must name the files once |
| K9, X13 | [A few members could use up what all share](a-few-use-it-up.md) | mended here, but for a relay's month and the quota, which [a later page](quota-and-month-used-up.md) takes up | a large request can be cut off for a smaller one while a record node's 128 MiB are taken. The last of a race for a shared invite waits a moment longer. Each recipient of a handed-off delivery who never signs costs its sender's invite 3.5 KiB of its 1 GiB |
| K10 | [What version 1 signed lacks protections, and commit 2609d00 can't read one new record](format-1-and-old-readers.md) | stated limits: the first lies in signed bytes, and the second in a program that must be upgraded | none |
| K11 (needless mends) | [A lot that was healed twice was ordered again for ever](healed-twice-never-counts.md) | partly: the needless mends of the full-size model were not measured again | none |
| K11 | [Old notes on transfers that break no promise](small-leads-on-transfers.md) | partly: judged by reading only; whether the total jam ends, and why two processes died, is not known | none |
| C7, K2 | [Small offers starved a large or a restricted one](large-offers-starve.md) | partly: a package of over five even shares is passed until another of that size has ended, and a restricted one if it needs over half of its relays' space | one user can gather its whole quota on a full network, and delay new offers for a day while it does |
| C10 | [A damaged page hung or crashed a record node](damaged-pages.md) | mended | one more pass over a cached file of up to 256 MiB at the start, and a read of a larger one's branch pages. A commit keeps a copy of its keys |
| E4 (K24) | [A relay stayed above a lowered capacity](lowered-capacity.md) | mended | two more fields in a holder's answer. A relay may keep its excess until the other relays are upgraded |
| D7 | [A link was spent by a try that wrote nothing](link-spent-by-a-failed-try.md) | mended | a look, and a second preparation of the folder, for each receive by link |
| none (a lead) | [A receive onto an rclone mount exits 5](receive-onto-rclone.md) | a stated limit: refused by name | none |
| O1 | [A download limit was passed several times over on the wire](download-limit-on-the-wire.md) | a stated limit: each connection's first window, about 128 kB, still comes before the limit holds it back | more system calls for each byte under a download limit; not measured |
| B1, B2, K4 | [Verdicts took a signature for a source, and silence for a loss](signature-counts-as-source.md) | mended: a verdict says what was checked and when. What no query can know is a stated limit | each audit takes one more handshake; each record node makes 15 calls for each delivery every two minutes; one silent relay makes a loss `unknown`, and so do relays of da7122e for the operator |
| new, like A8 | [A relay took its unmounted lots for none](lots-on-their-own-disk.md) | mended: the relay lists its signed lots beside its key | one synced append for each batch of signings; a relay whose folder takes no writes takes no lots; one without the drive of its lots runs, and reports them missing |
| T1 | [Under a limit no row was whole for a builder](rows-out-of-order.md) | mended | none without a limit, where the order is as it was |
| T2 | [A cancel of a delivered one left no trace](cancel-leaves-no-trace.md) | mended | none |
| A10, C3 | ["Safe" behind one open port, and no end with few](open-ports.md) | mended | a network with fewer than k open ports takes no send with k copies; where under about a quarter have one, some lots are read only through middle relays; the last k open ports can't finish a drain while a delivery is in custody, and none can while the record nodes have no quorum. That holds for any relay without `--outbound-only`, even if nobody can call it. An empty relay that is drained at rest works for up to 30 s an hour, which may take it past its monthly limit by 1 MiB at each start, or by 1% of a limit that it has passed already |
| T4 | [A page test failed when paused record nodes refused its certificate](paused-nodes-refuse-certificate.md) | mended | none |
| T4 | [Tests failed on a busy unmount and a taken port](tests-and-the-machine.md) | mended: the first unmounts and the port by inference, since neither failure was seen again | none |
| T5 | [The page began no download while the holders gave no title](page-receive-needs-title.md) | mended | none |
| T6 | [A receive asked for room for data that was deleted](in-the-way-after-the-release.md) | mended | none |
| T6, K2 | [A long list called its older deliveries unknown](long-list-shares-one-deadline.md) | mended | `inbox` and `sent` of over 16 live deliveries can take longer than 15 s, while verdicts keep coming |
| A1 | [A package could pose as another's partial data](package-named-as-partial.md) | mended | a package called `.baton-*.partial` can't be received, and root can't resume another user's download |
| A3 | [The rerun of an interrupted merge moved the user's files](merge-recovery.md) | mended | the rerun of a merge that was stopped among its renames copies the moved files again, and needs room for them; a resumed `--overwrite` of a folder with all the right sizes reads that folder again |
| A4, A5, K7 (a forgotten write on a share), D4 (read-only files) | [A recipient signed for bytes that another program had changed](times-stood-in-for-bytes.md) | mended | every receive reads all that it wrote once more, and twice except on ext4, XFS, Btrfs and F2FS; each pass over 6 TB takes 9 hours at 180 MB/s |
| A6 | [A source changed with no change of its times, and two versions were mixed](source-times-stand-for-bytes.md) | mended | the first rerun after a restart or a remount reads again what it had sent; a source on a share, exFAT, FUSE, overlayfs or Windows, or with a writer, is read twice, and again by each rerun: 9 hours more for 6 TB at 180 MB/s, by arithmetic |
| A7 | [A power cut put a signed-for package back into the hidden folder](power-cut-without-journal.md) | mended | three more syncs of a folder for each receive; in a merge, one for each folder that is moved or left |
| A7 | [A send left out a drive that belongs inside its source](send-leaves-out-inner-drive.md) | mended | one note in the home for each mount point inside a source |
| A7 | [A watch wrote under a drive that was not mounted](watch-under-absent-drive.md) | mended | none |
| A8, B4 | [A drain ended, or was forgotten, while the relay was needed](drain-ends-too-soon.md) | mended | a relay that can read no header of a delivery is `unknown` to its askers, and can't finish a drain, until a keeper gives it the grant |
| A9 | [Scattered damage that parity could bear was never healed](damaged-lots-named-nowhere.md) | mended | a damaged lot is read once more; a relay that can't heal from what the keepers know asks every relay, at most once a round for each delivery |
| A10 (a lead) | [Beside record nodes of an earlier release, a needed open port could drain](old-nodes-name-no-copies.md) | mended | an open port's drain waits until a quorum of the record nodes is upgraded |
| A11, A12 | [`receive --mhl` waited for holders with no hold on the release](hash-list-wait-gets-no-overtime.md) | mended | none |
| A11 | [The last holder refused the recipient, to keep its limit for a handing on that could not happen](last-holder-saves-its-limit.md) | mended | recipients can use up the reserve of a relay whose drain has stood still for 24 minutes |
| A11 | [A relay with a monthly limit served nothing once its disk took no writes](limit-stops-serving.md) | mended | a restart forgets the traffic since the disk failed, so restarts on a failed disk can pass the limit; a stalled disk holds traffic up once, for 3 s |
| A12 (a lead) | [New record nodes forgot that a key receives in two homes](new-nodes-forget-two-homes.md) | mended | by [a lease](../lease.md), the data goes up to 30 minutes after the last download |
| A12 | [A receive got no overtime until data came](no-overtime-before-the-first-byte.md) | mended | a delivery that waits for its turn shows as `receiving`, and takes a read and a write of its record every 10 minutes. A receive that is refused within 30 minutes of the release can delay that by 30 minutes |
| A12 | [A receive by hand ended the overtime in a long queue](long-queue-loses-overtime.md) | mended | by [a lease](../lease.md), the data goes up to 30 minutes after the last download |
| A12 | [A merge that waited for its turn got no overtime](merge-waits-without-overtime.md) | mended | a receive that waits for a folder's lock can hold off the release by 72 hours |
| A12 | [The data was deleted under a download that advanced](overtime-rested-on-passing-state.md) | mended | by [a lease](../lease.md), the data goes up to 30 minutes after the last download |
| A12 (the recipient's side) | [A receive that checked or copied what was there signed no progress](progress-in-every-phase.md) | mended | one more statement for a receive of over half a second, and one for each ten minutes of work on its own disk |
| A13 | [After a withdrawal the data was deleted too early](wait-for-withdrawn-recipients.md) | mended | A delivery with a revoked, withdrawn recipient who never signed is kept three days, also with a shorter `--keep`. |
| A14 | [A revocation exited 0, and the data was deleted on the revoked receipt](revocation-was-no-promise.md) | mended | A `revoke` that is killed between its two round trips delays a `delivered` release by 72 hours. |
| A15 | [An interrupted or simultaneous edit undid one that had exited 0](interrupted-edit-undoes-later-one.md) | mended | optional fields in a read and in a node's notes, so record nodes upgrade first; an edit's reads also carry the edits that are open. After an interrupted `cancel` a delivery takes no more promises |
| A16 | [A send took an error for absence, or an end for a failure](send-takes-errors-for-absence.md) | mended | a rerun with fewer copies waits 30 s for silent relays before it gives up its upload |
| A16 | [A send cancelled its own finished upload after short votes](short-votes-cancel-the-upload.md) | mended | three optional fields on the wire, so record nodes upgrade first; one more round trip for the certificate of a resumed send |
| A16 | [A send took back the holders that it had just replaced](unlisted-holders-come-back.md) | mended | none |
| A17, C2, K3 | [A send exited 0, or said "safe", with fewer than k copies](send-exits-0-short.md) | mended | a rerun that finds a copy missing reads the whole source, and waits while no relay can take the copy |
| A18, B7 | [Lists showed less than `status` had shown](cache-guessed-at-final-records.md) | mended | A list reads a record again until a quorum has merged its stamps, about 10 s. After the upgrade each node renews its versions once, and lists read every record until a quorum has. |
| A18 | [A read that ran across the release lacked the last receipt](read-across-the-release.md) | mended | One more round trip for a read in the moments after a release. |
| A19, B10 | [A rerun compared with a request that was saved too late, or not found](reruns-and-their-request.md) | mended | optional fields in a send's journal; a first send reads the attempt of every journal in the home |
| A20 | [A revoked recipient got the key, though `revoke` said that it had none](key-given-beside-a-revocation.md) | mended | Collecting the key takes one more round trip between record nodes. |
| A20 | [A restarted relay served a revoked recipient](relay-forgot-whom-it-bars.md) | mended | A relay keeps one more small file, `readers.cbor`. |
| A21 | [A withdrawn key joined again](withdrawn-key-joined-again.md) | mended | A withdrawn user or relay needs a new key. |
| A21 | [A withdrawn sender fetched as a link that it had made](withdrawn-sender-posed-as-link.md) | mended | A link's owner asks the record nodes about its sender at the start and at each look. If that sender is withdrawn, it is served only by relays of its own version. |
| A22, B17, C9 | [A withdrawal went by the folder's notes](operator-acts-on-old-notes.md) | mended | in a folder that was restored, moved or made by an earlier release, `withdraw` and `invites` read all members; `withdraw` and `invites` make a quorum call for each 256 invites or seats, and read all members above 8,192, or `invites` above 1,024; offline, `invites` waits up to 11 s and `invite` 3 s; in the original folder both make one more quorum call; a record node keeps one or two more rows for each member, which it adds once after the upgrade; record nodes upgrade first |
| A23 | [A change of record nodes was checked at the old addresses](change-of-address.md) | mended | a change that gives nodes new addresses waits until a quorum answers at them; a node that can't write counts neither there nor with its approval |
| A24, D8 | [Backups and restores left things out, or marked the wrong folder](backups.md) | mended | a lost store takes a second `restore` if it was outside its node's folder or on a disk of its own, or if the settings were lost beside the key |
| P1, P2, P3, P5, P6 | [The page sent what its form did not show](page-sends-what-it-does-not-show.md) | mended | an edit of the title, the note, the copies or a lifted region uploads everything again |
| P4 | [Adding a group brought back a revoked person](group-brings-back-revoked.md) | mended | one more read of the record when a group or a list is added; to revoke by name one who was revoked with others is an edit, which begins `--keep` anew |
| P5, P6 | [A new delivery on the page met an earlier one](page-meets-an-earlier-delivery.md) | mended | a new delivery that goes on with a stopped upload of a touched source compares it first, and not while it uploads |
| P7 | [Closing a dialog did not call off its work](page-close-signs.md) | mended | none |
| P8, T3 | [A row of the page deleted another's partial data, or left its own with no row](page-partial-data.md) | mended | none |
| P9 | [A sender could use up its own link](sender-spends-own-link.md) | mended | none |
| P10, P11, P13 | [The page said what was not so, in small ways](page-slips.md) | mended | none |
| P12 | [A slow send was slow to stop, and a resumed one misnamed its work](slow-send-on-the-page.md) | mended | none |
| B3 | [Without record nodes, repair did not know that a delivery was widened](widening-forgotten.md) | mended | one new call among relays; if all keepers restart while the record nodes are down, the widening waits for those |
| B3 | [Keepers counted a withdrawn relay's copies for ten minutes](withdrawn-holders-linger.md) | mended | a holder that only the record nodes can't reach is replaced after 15 s off the roster, where it had ten minutes |
| B5 | [An edit said "is not changed" and took effect, and a late one showed beside the release](failed-edit-took-effect.md) | mended | A split edit no longer says that it is void, also where it is. |
| B6 | [A revoked signer made a delivery `delivered`](two-meanings-of-delivered.md) | mended | `state` in JSON changes for such deliveries, also in old proofs, and a revocation can undo `delivered` until the release. |
| B8 | [A download went on after a cancel, and one that exited 0 recorded a failure](download-ignored-the-record.md) | mended | none |
| B8, C6 | [A recipient with a link and a name was stranded or refused](receive-kept-to-one-line.md) | mended | none |
| B9, D2 (moved away) | [A proof's sample and a hash list were made of unverified bytes](unverified-reads.md) | mended | `send --mhl` reads a source whose times don't show every write once more, before the send |
| B10 | [`add` took one character of an id](add-takes-one-character.md) | mended | none |
| B11 | [A hook never got an event](events-dropped.md) | mended | a watch reads one small file for each event that it has ever told, at its start; a hook that always fails on an event gets it for ever |
| B12 | [A hook's last event was false](last-event-false.md) | mended | after a repeat, a hook gets the events that undid it once more |
| B13 | [A watch signed for a sender that it no longer trusted, and passed on a sender's words](watch-obeys-strangers.md) | mended | none |
| B14 | [Two houses learned of each other through a team's name](team-name-shows-another-house.md) | mended | none |
| B14 | [Lists of file names ignored the umask](umask-ignored-for-lists.md) | mended | none |
| B15 | [An invite key gave any region, and acted after its term](invite-key-limits.md) | mended | an invite key gives no region until a change allows it; earlier programs can't read an epoch that does |
| B15 | [An outbound-only relay took calls at a named address](outbound-only-listens.md) | mended | none |
| B16, D10 | [The network on one machine killed a stranger, did not restart, and outlived the demo](dev-network.md) | mended; outside Linux `dev down` still takes the lock's word | none |
| B17 | [A change of a relay's settings was lost, or cut off its commands](settings-of-a-node.md) | mended | none |
| B18 | [Alerts, doctor and the health page passed a broken node](health-that-hides-trouble.md) | mended | `doctor` waits for the peers of a record node that has just started, for up to a minute |
| K1 | [Two withholding relays stopped a send for a minute at a time](jam-excused-a-standstill.md) | mended | in a true jam, a sender that gains nothing for 10 s feeds or replaces holders of up to eight lots |
| K1 | [Among relays that never sign, a send took its own patience for a jam](redials-passed-for-a-jam.md) | mended | none |
| K2, X8 | [A query on the page could outlast its 15 s](page-query-had-no-deadline.md) | mended | after an outage of the record nodes, a verdict has only the rest of the 11 s, and so is more often `unknown` |
| K2 | [A restricted send gave up while one of its relays was away](restricted-send-gives-up.md) | mended | two optional fields in the list of absent relays, and one more call, without which older record nodes still answer |
| K3 | [A burst of dials was taken for a router, and receipts a minute old counted](burst-of-dials-ages-receipts.md) | mended | where holders take turns, a roll call is made again after 10 s of sleep or of waiting for the record nodes |
| K6 (admission) | [A burst of offers was promised more room than the limit](burst-passes-the-limit.md) | mended, but for handoffs within one round trip of each other | a handoff can wait for room after its upload, if a burst was granted too much |
| K8 | [An empty record node kept a former key's forged terms for a member](empty-node-kept-forged-terms.md) | mended | A node that catches up fetches each member of a former key once from every peer. |
| K8 | [Another local user could be first to use the page's address](other-user-takes-the-page.md) | mended | a browser or tunnel of another user, other than root or whoever logged in or called `sudo`, can't sign in; on macOS the address is that of a file, and a tunnel needs `--json` |
| C1 | [A receive of a ruined delivery waited for a holder that it never asked](inputs-failed-unasked.md) | mended | in a download that stands still, a silent input of a rebuild is given up after 2 s, not at once |
| C1, B2, A11 | [A receive waited for ever for a lost delivery, or gave up on a sound one](who-is-away.md) | mended | programs of da7122e can't read the new list of absent relays, so their receive waits where it would have exited 4; a receive that waits holds the expiry off for up to three days |
| C2 | [On a slow link a sound holder was now and then called silent](crowded-holder-called-silent.md) | mended | a holder that is silent while the link is busy takes twice the wait |
| C3 | [A send behind a firewall uploaded everything, and then waited with a false reason](too-few-within-reach.md) | mended | the first piece waits until the quickest third or so of the holders have shaken hands |
| C4 | [With few connections or open files a transfer stalled](few-connections.md) | mended | a receive keeps at most 512 connections; a roll call that takes over 4 s to hand in hangs up on its holders |
| C4 | [A download that filled its router could not reach the record](full-router.md) | mended | while the record nodes don't answer, a download has 16 connections fewer, and at least 6; each audit by `custody`, and each search for holders or for a new epoch shakes hands anew |
| C5 | [After the relays restarted, a small send crawled](spent-flow-blocks-dials.md) | mended | none |
| C8, D1 | [An unattended watch stopped receiving](watch-stops-unseen.md) | mended | a record node that is slower than the quorum learns of a transfer's last statement from its peers |
| C9 | [A frozen disk counted as progress](frozen-disk-counted-as-progress.md) | mended | none |
| C9, D5 | [Hooks were killed at work, or outlived their watch](hooks-killed-or-left.md) | mended | a hook can't read from the terminal, and one that hangs is not ended by `--timeout`; where standard error is a pipe, each call has one more shell, or on Windows a temporary file, in which the output of work that is left running stays unread |
| C9 | [A timeout ended a scan that advanced](timeout-ends-healthy-scan.md) | mended | none |
| C11 | [A new record node never served](new-record-node-never-serves.md) | mended | one more row in a new node's store |
| C12 | [Nodes that ran with an earlier release did not start](nodes-of-earlier-releases.md) | mended | none |
| D2 | [A part was fetched again, or left hidden data behind](parts-fetched-again.md) | mended | with `--only`, 64 bytes of notes and two more hashes for each piece that also holds unwanted files |
| D3 | [Times or permissions did not arrive](times-and-modes-lost.md) | mended | none |
| D4 | [A leased file, a large file on 32 bits, or a snapshot failed a transfer](ordinary-files-failed.md) | mended | on Btrfs no space is reserved ahead, so a disk that others fill shows only at a write |
| D6 | [Exit codes, classes of errors and JSON fields were not as documented](answers-not-as-documented.md) | mended | a script that took exit code 1 of `status --wait` for an end must take 3 |
| D7 | [A protected guest could not join, and a pasted link was refused](guest-and-pasted-link.md) | mended | none |
| D9 | [Errors and doctor named no cause, or a false one](errors-name-no-cause.md) | mended | none |
| none (found in this round) | [`send --again` reported an old delivery](again-sent-nothing.md) | mended | one optional field in a send's journal |
| new | [Changing one limit of an invite key reset the others](allowing-again-resets-limits.md) | mended | `--add-inviter` alone no longer renews a term that still runs |
| new | [A holder that was busy for a moment counted as no copy](busy-holder-called-silent.md) | mended | a holder that stays busy takes a second longer to judge, and its keepers try it six times, as they do one that is busy for audits |
| new | [A send could not replace damaged lots](damaged-lots-use-up-the-share.md) | mended | until a replacement is signed for, a relay holds both files, beyond the delivery's share |
| none (a lead, and a tester's find) | [Record nodes that could not write took a download for silent](deaf-nodes-counted-silence.md) | mended | Every term runs late by the time that the nodes could not write, were changing epoch, or had no quorum. |
| new | [A withdrawn sender's delivery for nobody stayed for good](withdrawn-sender-pinned-data.md) | mended | none |
| new | [Doctor sent a withdrawn relay's volunteer to the firewall](doctor-blames-the-firewall.md) | mended | a relay's status has one more optional field, `refused` |
| new | [A drain never ended on a slow link, or with one holder out of its reach](drain-never-ends.md) | mended | a new call between relays. Among keepers that are not upgraded, or if a holder answers and gives no proof, a drain takes the keepers' word after 15 minutes |
| new | [After a send in between, or a change of a group, a rerun gave the files to a revoked recipient](fewer-files-after-another-send.md) | mended | a new send reads the kept listings of its larger forerunners. A send to a group or list exits 1 without `--again` if one of them is revoked in a send of the same paths and files to other people |
| none | [A group kept another name than the one given](group-keeps-another-name.md) | mended | none |
| none | [A slow webhook, and a second function, never took their events](hooks-that-hear-nothing.md) | mended | a `Wait` whose function is renamed, or that spans the upgrade, tells its events again, under the same ids |
| new | [Hours that begin in the skipped hour opened an hour early](hours-open-early-at-summer-time.md) | mended | none |
| new | [An invite could not be used after many changes of the network](invites-and-epochs.md) | mended | none |
| none (a test that failed now and then) | [On busy cores a killed receive could fetch over 64 MiB twice](kill-repeats-over-64-mib.md) | mended | a download from under 55 near holders has fewer pieces open, down to 40; its speed was not measured |
| none (a tester's find) | [A new record node that was down during the change never joined](late-node-asked-only-the-old-ones.md) | mended | none |
| none | [A long link came with a command that could not be run](link-too-long-for-an-argument.md) | mended | none |
| none | [A lock that could not be looked at passed for free](lock-error-means-free.md) | mended | none |
| none | [A path within the limit could not be sent](long-path-not-sent.md) | mended | none |
| none | [A lost middle relay held a send up for half a minute](lost-middle-stalls-send.md) | mended | a few more pings to outbound-only peers |
| none (a lead) | [A send whose journal had lost rows blamed every relay](lost-rows-and-a-changed-source.md) | mended | none |
| none (a lead) | [Under `--limit 32kbit` a receive took itself for stalled](low-limit-taken-for-a-stall.md) | mended | under a limit below 26 kB/s, holders that only trickle are noticed later: after 65 s at 32 kbit/s |
| new | [New record nodes released a delivery under its download](new-clock-reads-zero.md) | mended | none |
| new | [A relay just under its limit could not learn that the month was over](no-traffic-left-to-ask-the-time.md) | mended | a start within 128 KiB of the monthly limit may pass it by that much |
| new | [A pattern for some files took the whole package](only-matched-the-package.md) | mended | `--only ./PACKAGE/FILE` is now refused as matching nothing, as it is read for `--exclude` |
| new | [A receive signed for a path at which the package never was](out-replaced-during-receive.md) | mended | none |
| new | [The page took two sends of one folder for the same](page-took-two-sends-for-one.md) | mended | the row of a failed try stays in the list if the send that worked left out more |
| new | [A part after the receipt said that the record is not complete](part-after-the-receipt.md) | mended | none |
| none (a lead) | [A receive that ran out of descriptors put `failed` on record](passing-shortage-recorded.md) | mended | none |
| new | [A power cut took the links of a package that was signed for](power-cut-loses-links.md) | mended | on a local disk, a package with a symbolic link syncs the whole file system, and so waits for what other programs have written |
| none | [`key protect` left the plain key behind a symbolic link](protect-leaves-plain-key.md) | mended | none |
| none (a lead) | [A node that learned a release before the certificate dropped the keys for good](release-before-certificate.md) | mended | none |
| none (found in this round) | [A repeated send stopped after replacing some damaged lots](replaced-lots-stay-charged.md) | mended | while a send is short of relays, one that has just filled up may be asked once a second until the roster shows that |
| none (found in this round) | [A repeated send said "safe" of a delivery past its expiry](rerun-safe-in-overtime.md) | mended | a rerun of a delivery that expires asks the record nodes for the time |
| new | [`watch --once` failed for what the sender took back as it ran](once-fails-for-what-is-taken-back.md) | mended | one more read of the record after a refusal |
| new | [A rerun forgot a revocation after a cancelled send, a failed one, or a contact's new id](rerun-forgets-revocations.md) | mended | each new send reads the home's journals, and after an ended one, another size or to a group up to 64 records of each; a journal gains fields, which earlier programs skip |
| none (a lead) | [A Go caller's resume of other paths was told "safe"](resume-of-other-paths.md) | mended | a resume scans the source if its exclusions differ, or if no journal has the delivery; a journal gains a field, which earlier programs skip |
| none (new) | [The package's own files were taken for strays where a drive respells names](respelled-names.md) | mended | none |
| none (a lead) | [A send that began anew did not say who was left out](restart-drops-the-added.md) | mended | none |
| none (a tester's find, and a lead) | [A restored record node stayed in an epoch whose other nodes were gone](restored-node-knows-no-peer.md) | mended | one new call among record nodes |
| none | [A resumed send wrote a hash list of files that it had not sent](resumed-hash-list-of-other-files.md) | mended | none |
| new | [A cancel that was running was called interrupted](running-cancel-called-interrupted.md) | mended | none |
| none | [A record node could crash as it started](search-before-first-term.md) | mended | none |
| none | [A secret key that was given as a file was echoed](secret-key-echoed.md) | mended | none |
| none (a test that failed now and then) | [A holder that trickled its proofs was not timed](slow-proof-untimed.md) | mended | a slow receipt that comes before the news of its lots' signing is asked for again |
| new | [Free space was counted in the wrong blocks](space-in-the-wrong-blocks.md) | mended | none |
| none (a test that failed now and then) | [A test of the spot check failed on a busy disk](spot-check-test-needs-a-quick-disk.md) | mended | none |
| new | [A call changed its answer, and an earlier receive of a lost delivery never ended](a-call-changed-its-answer.md) | mended | none |
| none (tests that failed now and then) | [Two tests failed when record nodes stalled for a moment](two-tests-took-a-stall-for-a-bug.md) | mended | none |
| leads | [A twin deleted partial lots, and a healed lot failed its audit](twin-and-audit.md) | mended | a relay removes left-over files only once it is listed |
| new | [A waiting drain used up the relay's monthly limit](waiting-drain-spends-the-month.md) | mended | one more lock for each read and write of a relay's sockets |
| new | [A waiting drain undid its cancel](waiting-drain-undoes-cancel.md) | mended | none |
| none | [Two watches, or two deliveries, met in one folder](watches-meet-in-a-folder.md) | mended | none |
| none (new with the fix for A2) | [After an upgrade, a rerun took unchanged files for another package](upgrade-skips-more.md) | mended | a half-done upload that holds a secret key, a partial download, a nested `$RECYCLE.BIN` or an excluded path is still cancelled and begun anew, since those must not travel |
| new (G7) | [A release deleted a lot file of an unknown version](unknown-lot-version-deleted.md) | mended | such a file keeps its space until a program that knows it runs, also if a flipped bit has made the version |
| none (made by the mend of A15) | [Adding a link's owner to a team exited 1, though it took effect](links-owner-added-to-a-team.md) | mended | none |
| X16 | [The scrub could leave a lot unread for days](scrub-passes-a-lot-over.md) | mended | a small file in the relay's folder, written up to 96 times a day; after a stop or a rest the disk is read faster until the scrub has caught up |
| X16 | [A relay in use scrubbed its store weekly, not daily](scrub-took-a-week.md) | mended | a full store in use is read six times as fast: by reasoning, 30% of a spinning disk's time for 4 TB in place of 5%, and 7% for 1 TB |
| none (new with the fix for A17) | [A send crashed just after its handoff](dismissed-holder-panics.md) | mended | none |
| none (a lead) | [`add` exited 0 past the expiry](add-past-the-expiry.md) | mended | `add` to a delivery that expires asks the record nodes for the time. In the overtime it needs `expire` first, also to undo a revocation |
| A12 (a lead) | [A receive by hand ended the overtime of a watch between two tries](paused-watch-holds-nothing.md) | mended | a read and a write of the record in each such pause. A delivery whose folder does not answer is held too, and shows as `receiving` |
| none (a lead) | [`watch --once` failed twice for one end](once-fails-twice.md) | mended | none |
| new, partly made by the mend of B11 | [One hook was taken for another](hooks-taken-for-each-other.md) | mended | a Go watch with a `Func` takes over no events from another folder, and only warns of them |
| new | [A watch with another folder never told what became of a delivery](new-folder-forgets-what-had-arrived.md) | mended | such a delivery is fetched again. A folder's first look reads the ledgers of the same hooks' other folders |
| new | [One download on a hung share stopped the whole page](hung-share-stops-the-page.md) | mended | while a folder takes over 2 s to answer, its rows keep what was last known of their partial data, and its files have no "Saved" marks |
| none (leads) | [Leads on the commands that break no promise](small-leads-on-commands.md) | no bug | none |
| new | [`watch --once` exited 0 though it could print no event](once-drops-its-output.md) | mended | with `--once`, such a run exits 1 or 141, also if its hooks were told |
| new | [A relay with over 42 deliveries learned of no revocation](empty-answers-were-refused.md) | mended | a list in a peer's message may take 4 KiB more than eight times its bytes, where it was 1 KiB. A relay of an earlier release has the bug until it is upgraded |
| new | ["Send after all" also sent to people whom it had not named](send-after-all-included-others.md) | mended | one more field in Go, `SendOptions.Despite`; a row that failed in an earlier release asks once more |
| new | [Revoking a team's last member on the page revoked the successor](page-revoked-a-leavers-successor.md) | mended | barring a team on the page takes one more tick |
| new | [The page dropped a correction that had not marked the earlier version](page-dropped-an-unmarked-correction.md) | mended | a stopped correction that a command has finished keeps its row until Resume or Remove |
| new | [A second Edit dropped whom the first had added](second-edit-dropped-the-first.md) | mended | up to three more queries after the handoff of such a send |
| new | [The advice for a delivery that no gateway may carry was wrong](wrong-advice-behind-a-gateway.md) | mended | none |
| new | [A send that no gateway may carry took its upload link](hopeless-send-took-its-upload-link.md) | mended | such a send first dials each record node directly. A computer that reaches no record node directly, but enough relays, now needs a link that allows a gateway; the manual never offered that setup |
| B3 of the list at 9f0f77b | [A correction sent a copy of an excluded file](copied-excluded-file-was-sent.md) | mended | a send keeps about 16 bytes more for each excluded file. A correction reads 4 KiB of files that share a size with one, and all of those whose samples match. One that means to send such a copy must give its patterns once |
| new | [A rerun and `add` said nothing of a withdrawn recipient](withdrawn-recipient-unsaid.md) | mended | one more round trip to the record nodes in a rerun, and in an `add` of someone who is awaited already |
| new | [After the release, `status` no longer said that the sender is withdrawn](ended-delivery-hid-a-withdrawn-sender.md) | mended | one more round trip in a recipient's `status` of an ended delivery |
| B10 | [A list's row that began with # was dropped in silence](import-skips-hash-row.md) | mended, by [two forms of list](../lists-of-recipients.md) | a list in any other form must be rewritten |
| A2 | [A send took along the key, partial downloads, junk and excluded files](send-takes-what-it-must-not.md) | mended, by [one reading of patterns](../one-reading-of-exclude.md) | one more `lstat` for each folder; a send whose only path is skipped or excluded exits 2; patterns that are paths on the disk must be rewritten |
