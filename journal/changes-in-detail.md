# Changes and fixes in detail

The [changelog](../CHANGELOG.md) has each release's upgrade steps and main changes. This page keeps the full lists, with every fix, as they were written at the time. [The bugs' pages](bugs/README.md) have the causes.

## Commit f6dab36

### Lost data

- An update replaces or deletes only files that have an earlier version's bytes. It could replace your own file, or another sender's delivery. `receive --replace PATH` names any other file that may go. Go's `Replace` and the page's **Replace them** delete nothing.
- An update ends wholly old or wholly new. The next `receive` finishes a killed one, even after a cancel, or takes it back if you have restored files.
- An update keeps a cut file that you have put back, also after you move or copy the folder, take a part, or go back a version.
- Relays whose hours end together no longer rest with a delivery's only copies. A drain no longer says "safe to delete" at the start of a rest, or on a withdrawn relay.
- `network withdraw` refuses a relay that has not drained, since it may hold a delivery's last copies.
- A relay that hands its lots on at the end of its hours keeps enough of its monthly limit for that.
- A network of over 16 volunteers promises less, so that it survives days of doubled churn.
- Beside a crowd of recipients, repair gets about 70% of a holder's uplink, so downloads from that holder are slower meanwhile.
- A relay whose deliveries all ended while its own folder was read-only starts again without `relay restore`.
- `deputy remove` overrules a deputy's unfinished edits. It could bring a failed cancel to life. For later versions, what it restates counts as no new `add`, `revoke` or `expire`. That needs no upgrade of the record nodes, but until they have it, they count `--keep` anew from the removal, and so delete later than `status` says.
- A delivery keeps waiting for a link that a withdrawn deputy made.
- No data is deleted under a download by a shorter `--keep`, by a second receive with the same key, or within 30 minutes of its stop. So even a tiny package with `--keep 0` stays for up to 45 minutes after its download.
- `widen` also widens the data that a correction borrows.
- A correction inherits the longer of the original and the present terms, and a restarted send keeps its terms.
- A send checks its source and its borrowed data again at the handoff.
- `receive` exits 5 if another program keeps touching the files. It could sign for wrong bytes.
- On a drive without reliable change times, `receive` reads the files once more under their final names before it signs. That takes longer.
- Every recipient of a correction can fetch it, also one who was added early, is behind a gateway, or has little spare room and a slow holder.
- On Windows, the last rename replaces no file that has just appeared.
- A send and a relay notice a missing drive also if `/etc/fstab` names its mount point through a symlink.

### Files that reached the wrong people

- `revoke` covers every correction whose send has not ended. A group, a link or a later version no longer undoes a revocation, and neither does a restored home.
- A correction inherits `--exclude` and its links' protections, and no recipient whom a former deputy added.
- A correction that is given `--regions` still inherits `--volunteers`, and the reverse. A team that is revoked by its name is refused in any later send of those paths.
- With `--follow-links`, a send knows the drive of a linked file. It could mix two versions of that file, send it to a revoked recipient, or miss that its drive is away.
- `--exclude` is checked against symlinks in excluded folders, and against followed ones. A correction stops if excluded files may have moved, or have been renamed or copied.
- A send of several paths leaves out the resource fork of an excluded one.
- A send that is paused past its expiry exits 1, and makes no second delivery.
- `--void-deputies` works for every member, and a stopped `deputy add` leaves no hidden deputy.
- A list of recipients can't send to a contact's old id under another spelling of the name.
- No piece of a restricted delivery passes a relay or gateway outside its regions. A spare key's folder gives no volunteer's name twice, and brings back no removed gateway.
- A restored or copied operator's folder gives no volunteer's name twice, and a restored invite key spoils no unused invite that this release has signed.
- A correction that cuts most of the earlier version no longer keeps that data on the relays.
- A correction no longer waits for minutes while relays fail in turn.
- The page's **Send after all** overrides only the revocations that it names, also if another tab has resumed the row. In Go that is `SendOptions.Despite`.
- One recipient can't use up a relay's monthly limit.
- A slow paste no longer spills a link into the shell, and Go's logs leave out lists of links. Another user's words stay out of an event's `text`.

### Wrong answers and hangs

- A send that no gateway may carry leaves its upload link unused, so another computer can still use the link.
- The list of changes is what happened on the disk, however many runs the update took.
- `watch --once` reports the same events as a running watch, and keeps its timeout.
- A team's second revocation has an event, and `received` tells of a correction that came during the download. A second `arrived` has a new id in another folder too. After the upgrade, a team whose members were revoked at different times can get its `revoked` event once more.
- A team of one that this release has revoked by its name comes back with its member when it is added again.
- A correction inherits the patterns of a rerun that gave others.
- Recipients report holders that are silent or send wrong bytes, so `status` no longer calls those copies safe.
- An `add` or `revoke` that the end of a delivery has overtaken leaves the record as it was.
- A deputy who is removed during her edit exits 0 if it is in effect. Her overruled `cancel` stays dead if she is named again.
- Revoking the person who used a house's link no longer keeps that house's other members out of later versions.
- `proof`, `verify`, `report`, events and the page no longer call a send empty that has only made its offer.
- A clock that is set as a transfer begins misdates nothing, and `log` puts `collected` before `signed` whatever their dates.
- Queries keep their time limit on a machine that is too busy to run them.
- `deputy add` ends a stopped `cancel` that her removal has missed. That needs upgraded record nodes.
- A correction of several paths, or with `--name`, inherits its recipients.
- A send that can never fit its quota cancels no upload and uses no upload link. One lying record node no longer fails a send by such a link, and `request` warns of a region with no relay.
- A correction is no longer called replaced by itself, and two that end together draw a warning.
- A link is found beside a preview of it, and after an editor has changed its hyphens.
- A busy gateway shares its bytes and connections evenly, so it no longer shuts out a latecomer.
- Transfers work through a proxy that limits connections.
- UPnP maps the port on the line that the router uses.
- A link's receive with a short `--timeout` works with old relays.
- A refused mail password rests for 15 minutes, and mail works with strict servers.
- `network status` counts corrections whose borrowed data is lost, and keeps exiting 75 while no relay is left.
- A wrong clock no longer silences `overdue`, shortens an invite or lets a stale copy of a relay win. Go has `LogOptions.MaxAge`, which counts by the record nodes' time.
- A repeated `add` gives its link its whole time, and restarts of record nodes no longer keep data past its expiry.
- `doctor`, `/healthz` and the alerts see more of what stops a node. `doctor` passes a record node or gateway whose router has no NAT loopback.
- The alerts see a record node that takes no new connections, and lots that were missing at a relay's start. A record node whose store is gone no longer counts as up.
- A relay's `status`, `drain`, `backup`, `doctor` and `/healthz` answer while its store hangs.
- A rerun of `relay drain` exits 0 if the drain has ended meanwhile.
- Invites name the newest gateways, and `network withdraw` works through one.
- A record node exits if its database is damaged while it runs.
- A few senders' many small deliveries no longer keep other senders off a relay with a slow disk.
- New sends wait while the relays' connections are taken, and then begin in steps. A relay hands on what is above a lowered `--capacity`.
- A drain ends while other relays keep leaving. Keepers order no needless repairs after a relay has lost the same lots twice.
- A middle relay stops though a relay behind it has frozen.
- A running `watch` reads `--smtp-password-file` again for each mail.
- A webhook that times out is retried on a new connection, also with HTTP/2.
- `key restore` gives a home that has lost its key file that key back, and leaves its other files.
- `received` has a new `id` when the same watch receives a delivery again in another folder.
- A hook that moves to a new folder hears of what a run without it has received there.
- A running `watch` deletes the partial data of a delivery that ended while its drive was away, once the drive is back.
- A middle relay with a monthly limit passes traffic on at its usual speed while it can spare that.
- When a proxy's password has lapsed, three connections find that out, and no longer all that are being opened.
- The page keeps a stopped correction's row after its handoff, so that **Resume** can mark the earlier version. A second **Edit** keeps the people whom the first added.
- Nobody is advised to widen a delivery that came by an upload link.
- The page offers the folder that has your copy, names a new version's true recipients, and can widen versions that share data.
- One sender's small deliveries no longer shut other senders out of a relay with a slow disk.

## After commit b613c1b

### Sending

- A [deputy](../docs/guide.md) lists, adds, revokes, expires and cancels a colleague's deliveries with her own key, and the record shows her name. See `baton deputy`, Contacts on the page, and `Client.AddDeputy`. The report's CSV has two more columns at its end.
- `baton send --replaces` sends [a correction](../docs/versions.md) as the next version of a delivery. `status`, the page and the report say who has which version, and `receive --overwrite` turns the earlier copy into the new one. While the relays keep the earlier version, only what has changed is uploaded; after that, `--changes-only` does the same for recipients who have signed. Both need an earlier version that this release has sent.
- A send keeps 27 MB for each TB in the home, to recognize those bytes in a later version. An upload that an earlier release began reads again what it had sent.
- A house with no invite can send its work back by an [upload link](../docs/guide.md). See `baton request`, `baton requests`, `send --request` and `watch --requests`; Request files and Send by link on the page; and `Client.Request` and `SendOptions.Request` in Go. The link's maker can `cancel` what comes by it.
- In an overloaded network, keepers [wait longer for a send that still makes progress](../docs/design/custody.md), so fewer copies are made twice.
- A send [replaces a relay that falls behind](../docs/design/data-path.md) during the upload, and waits less at 100%. Above 2 Gbit/s it may keep up to a second of its link in memory, and 1 GiB at most.
- A send from a share [reads its source for the second time](../docs/files.md) during the upload, and `--mhl` adds no read. The time left includes that reading.
- `send --portable` refuses symbolic links, and names that Windows or macOS can't hold, before the upload. The page has a box for it, and Go has `SendOptions.Portable`.
- A `failed` recipient [tells the sender why](../docs/scripting.md), in `status`, events, the report and the page. In Go that is `Recipient.Reason`. Record nodes need no upgrade for it.
- On Windows, a send reads local files once, and other programs can't save, rename or delete them until it ends.
- A send from a drive that has another mount point or letter is a [rerun](../docs/guide.md): it resumes or reports the earlier delivery. Add `--again` for a new one after the handoff.
- [Someone whom you have revoked](../docs/guide.md) gets no new delivery of overlapping paths without `--again`. One more byte in a file used to be enough. The same path on a drive with another mount point or letter counts too. Earlier releases kept no paths, so their deliveries count wherever the package's name is that of something in the source or of a folder above it, and wherever the source has one of their files with its name and time. A send with `--again` names those whom it lets in.
- [A send never edits](../docs/guide.md) a delivery, and cancels only its own unfinished upload of files that have changed.
- `show DELIVERY`, the page and `Client.Files` list the files for their sender too. The report now lists them, so its readers see the files' names.
- `send` and `add` take `--link-expires`, for [links that lapse](../docs/guide.md) unless they are used, and `--link-passphrase`, which generates a passphrase for each link. The page has both, and Go has them in `Who`, with `UnlockLink`.
- Each link comes with a message to forward. It names the address that the record nodes [state with `--program-url`](../docs/operators.md). In Go, `Client.Links` shows a delivery's links again.
- `send --dry-run` prints who would get the files, and fails where an earlier delivery would refuse the send. In Go, `Client.Rehearse` does that, and `Client.Recipients` only resolves the names.
- A send that has lost its connection no longer says that the volunteers have no open ports.
- A [list of recipients](../docs/guide.md) has one entry a line, or is a table with an id column. Any other line is refused by its number, so a remark no longer adds or drops a person. The page no longer takes each cell of a pasted spreadsheet row for a recipient.
- `--exclude` is [read from the package's top](../docs/files.md), and never enters a folder that it leaves out. A pattern that matches nothing draws a warning, or exits 2 if it has a slash.
- A send skips the wastebaskets of Linux desktops and NAS boxes, `._NAME` files with no resource fork, and other [files that programs write unasked](../docs/files.md). They no longer restart an upload, or count as extra files for `check`, `receive` and `verify --files`.
- Hundreds of sends on a small network no longer hang when its relays run out of connections. Each then uses fewer, and is slower. This needs upgraded senders.

### Receiving

- A receive no longer reads its files back after the download on local disks of Linux and Windows, and [elsewhere only once](../docs/files.md), mostly during it. Run `check` if you need a read from the device.
- Files that are already in the destination are checked in place, and need room only if they may be replaced. `receive --mhl` and `check --mhl` need no read of their own.
- On a spinning disk, resuming a receive seeks less. On Linux, files from 16 KiB lie there in the package's order, so they are quicker to read.
- Tiny files that were received onto a spinning disk are checked and resumed several times as fast, and they reach a share sooner. `receive --mhl` no longer falls back to reading the whole package from a slow disk, and a slow holder no longer makes a receive do so.
- A receive's progress no longer starts again when files are read back or mended, and the time left includes that reading. In Go, that is `Progress.Unread`.
- Many recipients who fetch a package at once [wait less](../docs/performance.md). A large package for 40 now lies on 640 relays, and a download keeps more connections at work among busy ones.
- A receive at 1 Gbit/s opens far fewer connections, and one on a faster link ends sooner. A transfer that shares a slow link no longer gets stuck with dozens of needless connections.
- Transfers take [less CPU](../docs/performance.md) on ordinary links. On Linux, a long receive takes about a third less, and senders and relays about a tenth less.
- A send moves all the lots of a relay that [slows down](../docs/performance.md) while the upload runs, so it waits less at its end.
- A download can fill a link of 10 Gbit/s from many slower relays. Above 6 Gbit/s its memory grows with the rate, to about 600 MB of buffers at 10, and 1 GiB at most.
- A download fetches from outbound-only relays directly, by [hole punching](../docs/design/custody.md). It listens on no port, and works as before where a proxy or a firewall prevents that. A firewall's log may show outbound connections to high ports of volunteers' home addresses.
- `show LINK` and `show FILE` list the sender, title, note and files, also in a new home, and neither use the link nor sign. The page looks first too, and Go has `Client.Look`. `show` now names the sender. [A look leaves no trace](../docs/promises.md).
- A receive whose destination is too small or in the way no longer uses up its link. In Go, `Client.UseLinkFor` makes that trial with no download.
- A link has at most 300 characters, and neither links nor invites grow when the network changes. In Go, `Visit` now fetches the network's file, and `VisitContext` takes a context.
- A usage error is shown also when an argument is a link or an invite, unless the error would repeat it.
- A receive signs its progress as soon as it has to wait for holders, and no longer after five seconds. So one with a short `--timeout` holds off the deletion too.
- A hash list tells its checker to ignore the package's symbolic links, which the ASC's tool took for new files.
- `receive -` prompts on a terminal, and goes on at Enter.
- `receive FILE` takes a link from a text file, a saved e-mail, a web page or an office document. `join FILE` reads the same kinds. A link or an invite is found however much text follows it.
- A URL such as `s3://bucket` is refused wherever a path is expected. `--out` used to make a local folder of that name, and sign.
- A receive onto an rclone mount is refused by name on Linux, before a link is used.
- A large file that fits on ZFS arrives and resumes, and on macOS a receive or a relay works on exFAT.
- On Windows, two merges into one folder take turns, received links can be followed, and keys are private also outside the profile folder.
- On Windows, a receive waits for a virus scanner that holds a file, and `--overwrite` replaces read-only files. A path may lead through a junction, and `send E:\` sends a whole card under its label.
- On Windows and macOS, the computer does not go to sleep by itself during a send or a receive.
- On Windows, a double click opens the page, as `baton ui --open` does anywhere, and Browse offers every drive. Paths are printed with single backslashes, `--only` takes them, and `send` expands `*` and `?`.
- In a container, one rerun is enough after a failed write. As process 1, baton leaves no zombies.
- Every command, the page and the Go package work [behind a proxy](../docs/guide.md) that allows only port 443 of the network's gateways, with no flag. On Windows and macOS they find the system's proxy for that.
- A login in `HTTPS_PROXY` needs no escapes. The page asks for a proxy's login and address, and Go has `SetProxy`.
- A password that the proxy refuses is tried too seldom to lock the account, and a passing refusal ends no transfer. Errors name a proxy that refuses the relays, or that needs NTLM.

### The web page

- Edit asks before it throws an upload away, and changes only what you have changed in the form. A send that is refused for other terms or for a revoked person offers the next step. If the upload has to begin anew, it is for those whom the form added, and names those who were added in another way. In Go, `SendOptions.Later` keeps people out of that warning, `Client.CheckSend` says whether a new delivery would be refused, and `Progress.LacksRelays` whether a send waits for relays.
- You can revoke single members of a team, and recipients who have signed.
- The form refuses patterns that are parted by commas, and recipients that no delivery can have. It shows the scan's warnings, takes volunteers with commas, and outlasts a reload.
- "Replace them" also covers the files of the right size, so one click is enough. In Go, `InTheWay.Entries` has those too.
- A download's row says when all files have arrived, what a part leaves out, and when its folder does not answer. It keeps Resume after a download into another folder. A cancel or a revocation is no longer called a failure.
- A send that waits for relays says how many it needs, and where. Errors show your names for people.

### The record and verdicts

- [`baton log`](../docs/guide.md) lists every send, edit, key collection and receipt, with who did it and when, as text, JSON or CSV. The page has it under History, and Go has `Client.Log`.
- [`watch --sent`](../docs/scripting.md) follows all your deliveries in one process, and names recipients that are `overdue`. In Go it is `Client.WatchSent`.
- Events carry titles. `--mail` sends them by mail, and `--webhook-secret-file` signs webhooks.
- A download holds the data for 30 minutes after its last progress, and no receipt ends that early. So one receive can no longer have the data deleted under another with the same key. With `--keep 0`, or after an expiry, the data goes up to 30 minutes later than before.
- `inbox`, `sent` and `status` show titles and names before ids. `sent` names who has not signed, and `--unsigned` lists only those deliveries, as a tick on the page does.
- `kept_until` counts from the last receipt, naming or revocation, as the record nodes do. A revoked signer is shown with the time of the revocation. JSON has the new `keep_from`, `expires_seconds` and `revoked_at`.
- `add` and a repeated `send` say that a link is used, and no longer print it as new. `contact add` warns if the id already has another name.
- Every verdict says [what was checked and when](../docs/design/custody.md): in `status`, `custody`, `network status`, the page, and as `checked` in JSON and Go. Queries no longer wait up to 4 s for holders to read.
- A holder whose scrub is two days overdue counts as no copy, and is replaced.
- A holder that refuses a recipient for two minutes gets its lots one more copy, and the verdict names the report.
- Relays can no longer hide a loss from the operator by refusing audits.
- `proof --files PATH` checks the files against the delivery, and then saves a proof with files.
- A lying record node can no longer move the time of a link that is signed for from now on.
- `status` tells the sender of a delivery of format 1 to send it again, since its recipients see each other.
- From far away, `status` and `custody` ask many holders up to twice as fast. When one has failed, `status` asks only as many of the others as its time allows.

### Relays and networks

- A network can have [gateways](../docs/operators.md): see `baton gateway`, `baton network gateways`, `dev up --gateway` and the unit `baton-gateway`. `network status` and `doctor` check them.
- An outbound-only relay now serves recipients directly, once it and two of its middle relays are upgraded. So it sends more, within its limits, and its recipients learn its IP address. `relay status` says [whether that works](../docs/operators.md).
- Repair bears far more churn. On a busy relay, last copies and rebuilds overtake other repair, and keepers no longer order a late copy eight times.
- A network [admits](../docs/design/custody.md) no more than its reachable relays' uplinks can keep repaired. That matters where over a fifth of the uplink is outbound-only and the disks are large. Deliveries that were admitted before stay. To get the room back, have more volunteers open a port.
- A relay lists the lots that it has signed for beside its key. It does not start if it finds none of them, or if a drive of its store is in `/etc/fstab` and not mounted. What else an old copy of its store lacks shows as [missing lots](../docs/operators.md) in `relay status`, `doctor` and `baton_relay_missing_lots`, and holds up a drain. Backups have the list.
- Copies that a sender uploads beyond a tenth more than it asked for count against its quota.
- A change of record nodes waits for four of the five old ones, or six of seven, so that a liar and an old disk can't hide a write. `record approve --rescue` goes on with one fewer.
- Admission promises recipients only the reachable relays' uplink. Where many relays are outbound-only, offers after a delivery to many recipients wait longer.
- Record nodes that are short of CPU [serve callers in turn](../docs/design/record.md), and tell the rest that they are busy. Before, nearly all of a crowd's queries gave up.
- A removed record node erases its key once the others have taken over, and `network change --add` refuses its card.
- `network status` calls the relays unknown while too few record nodes answer. A command that gives up because none answers names `network update`.
- `record set --addr` [moves a record node](../docs/operators.md) to another host or port.
- `relay run --invite` sets a relay up on its first start, and there is a [recipe for a container](../docs/operators.md).
- A release has an archive with checksums for each system, and [can be signed](../docs/operators.md). `scripts/release` now needs `zip`.
- `--download-limit` is now documented as an average. It works as before.
- A relay with many idle connections keeps those on which senders wait. An outbound-only relay draws new middle relays when the network has doubled.

### For developers

- The Go package declares all of its own types, so `go doc baton Status` shows the fields, and an internal change no longer changes the API.
- Epochs, and statements that need votes, may carry [optional fields](../docs/design/formats.md) that readers skip.
- Tests pin the stored data of commit b613c1b, and the upgrade from it.

## Commit b613c1b

### Sending

- `send` exits 0 only with every copy there now, also when it is run again, paused or held up by its disk. It needs as many volunteers with an open port as it has copies, and says before it uploads if it reaches too few. Few open ports among many volunteers no longer hold it up.
- It replaces a holder that a record node can't count, and no longer cancels its own upload. With `--regions` or `--volunteers` it waits for an allowed relay that has lately left.
- It skips `BATON_HOME`, partial downloads, system files and `--exclude` matches also among several paths and behind `--follow-links`. A full path in `--exclude` matches only what it names. It exits 5 if a drive inside its source is not mounted.
- A source on a share, exFAT, FUSE, overlayfs or Windows, or one that is open for writing, is read twice, so versions are never mixed.
- A rerun or an edit that was interrupted leaves no dropped recipient and no mistyped term, and undoes no later edit. A rerun finds its delivery also through another symbolic link. In Go, `Resume` applies other terms, and refuses other recipients, paths or exclusions without `Edits`.
- Adding a group or a list does not bring back a person who was revoked alone. A group keeps the name that it was given. A list's line such as `#N/A;ID` is refused, not skipped. A sender can't use up its own link.
- A rerun with fewer of the same files is refused if a revoked recipient would get them, also after other, failed or cancelled sends, or a change of its group or of a contact's id. One that begins anew names the added recipients whom it leaves out. `--again` makes a new delivery also after a run that failed past its handoff. In Go, `Resume` refuses other paths.
- After an interrupted `cancel` that may yet take effect, `add`, `expire` and `widen` fail, and a repeated send makes a new delivery. `send` prints no link that was revoked during its upload. A group of ids fails once such a contact is removed.
- `--exclude` finds a path also from a working folder inside the source, through links, and in another case on a drive that ignores that. A send exits 5 if a followed link leads to a drive that is not mounted, or if `/etc/fstab` has one that is missing around the source.
- The first rerun of a send after a restart or a remount reads again what it had sent, since a power cut can hide a write.
- Patterns read classes such as `[!A]` and `[[:upper:]]` as a shell does, and `**/` means any depth. `--exclude` of a folder reaches the named paths in it, and a pattern that begins with a wildcard is also a path from the working folder.
- A rerun of a delivery that is past its expiry makes a new one, also while a download keeps the old; `add` then fails until `expire` has given a new term. `custody` and a repeated send work behind a router with few connections. A resumed send's progress no longer jumps to 100%.
- A send hands off where several relays each can't reach a different record node. `add` fails on an ended delivery also when all of a group stay out. A list with no heading for ids takes them from one column, and no person's row is taken for its header. A line such as `Carol: NEW (was OLD)` is refused, where both ids got the files.
- Withholding relays no longer stop a send for more than about 10 s at a time. A repeated send replaces damaged lots, and one whose journal has lost rows of a changed source begins anew.

### Receiving

- A receive reads every file back before it signs, so no other program's write is signed for. [That takes](../docs/files.md) one more read of the package, and two on some file systems. Hash lists and proofs are made only of verified bytes.
- A package that is named like baton's partial data is refused, and no link in partial data is followed. The rerun of an interrupted merge no longer moves or deletes your own files. Drives that ignore case no longer have the package's own files called extra, or deleted.
- A receive of a lost delivery exits 4 once no absent relay can have the part. While one may return it says so, keeps the delivery from expiring, and exits 75 after three days. A cancel ends it.
- `--only` resumes, and leaves no hidden data once the package is whole. `--overwrite` gives equal files the permissions and times that were sent. A recipient who has both an id and a link receives with whichever still works.
- Leased files, Btrfs snapshots and files over 2 GiB on 32 bits no longer fail a transfer. `--timeout` ends a receive onto a frozen disk. A link is not used by a receive that can't write its destination, and is found in a pasted mail.
- A receive keeps its time beyond `--expires` with `--mhl`, behind a router with few connections, and beside the same key's receive in another home. So does a watch whose holders are away.
- A receive ends under a very low `--limit`, and a passing shortage of descriptors puts no `failed` on record. One that is cancelled after its files got their names says where they are.
- A delivery that waits its turn in a watch, on the page or behind another merge, or whose receive begins just before its end, gets the overtime, and shows as `receiving`. Replacing record nodes deletes no data under a download.
- A receive fails if `--out` is replaced under it. `--only` no longer takes the whole package by its name. Links survive a power cut on ext4 without a journal, and free space on a share is counted right.
- Only all of the files open the key in a proof with files. `verify --files` reads them twice.

### The record and verdicts

- A download that advances holds off the deletion, whatever else happens but `cancel`. So a release can come half an hour after a download stops. After a withdrawal the data stays its full three days, and a lost key's `revoke` and `add` work in either order.
- Revoking a signer either keeps the data or fails, and `revoke` always says if the key was collected. A read during the release no longer shows a signer as revoked. A split edit always says that it may yet take effect. `cancelled` stays true after the release.
- Record nodes that can't write or reach each other no longer count that time against a download or an upload.
- A withdrawn key can't join again, and a withdrawn sender can't fetch as one of its links. A relay remembers over a restart whom it must not serve. A team's name that is given again shows neither house to the other.
- `status`, `sent` and `inbox` ask holders, and no longer rest on one keeper's word. `inbox` and `sent` never show less than `status`, and `custody` is right on slow links.
- A verdict has holders check all their lots for up to 4 s, and serve a sample. A relay that serves nobody is replaced. `network status` and the alerts go by the record nodes' own verdicts.
- A lying record node can no longer freeze deliveries in a change of record nodes, or hide a release beside a node on an old disk. Retired nodes' keys can't bring a release into a later epoch.
- A query no longer waits for a frozen record node once another has restarted. `inbox` and `sent` of thousands of deliveries need no `--timeout`. `expires` is rounded up to a second also after `expire`.

### Connections and admission

- A receive, and a send that is run again, end behind a router that allows few connections. A send keeps to its limit on open files, and no longer crawls after its relays restart.
- Room is held for large and for restricted offers too, and small sends pass one that waits for nearly the whole network. A burst of offers is not handed off beyond the limit. A send that waits for the volunteers' hours says so.
- Commands and `doctor` name the step that fails on the way to a node, a lock that can't be taken, and a disk with no free inode.

### Hooks, watches and the page

- Hooks miss no event: not on a full disk, after a read error, a week's absence or a change of `--out`. What becomes so again is told again. A hook ends with all that it has started, and `--timeout` no longer kills one at work.
- A watch stops a download whose sender is no longer trusted, deletes the partial data of a cancelled or expired delivery, outlasts a hung share and an unread output, and with `--once` waits out an outage and does not fail for what is taken back as it runs.
- The page sends only what its form shows, and a row deletes only its own partial data. Close calls off a dialog's work, and a slow send stops and resumes at once.
- Proofs, reports and hash lists keep to the umask. A guest with a protected key can join. `key protect` follows a symbolic link. Errors repeat no secret key, and no webhook's path.
- A new delivery on the page, or with `Exact` in Go, cancels no stopped upload unasked, and a refused edit cancels nothing. The page rereads contacts before it sends or adds. On Linux another local user can't sign in to it.
- The page keeps two sends of one folder apart. On macOS `baton ui` prints the address of a private file, so that no other user can be first.
- An unread standard error holds up no hook. A team's second signature brings no second `delivered`. A watch on a share's server gives way to one on a client.
- The page outlasts a download's hung share. A watch keeps its overtime between two tries, and with another `--out` finishes what had only arrived. `status --wait` tells two programs of one relative name apart. A watch warns if it can't print an event, and `--once` then fails.

### Relays and networks

- A drain waits for lots that the relay can't read. A relay with a monthly limit goes on serving from a read-only or stalled disk. Relays heal scattered damage from each other's damaged lots, and a withdrawn relay's copies are replaced at once.
- A rerun of `send` and an `add` name a recipient who has been withdrawn. `status` shows a withdrawn sender also after the release.
- A relay with over 42 deliveries learns of revocations and withdrawals. One of an earlier release does not, so upgrade busy relays soon.
- Repair learns of `widen` while the record nodes are down. Keepers report a loss only once every relay has answered them. A second copy of a relay leaves a shared store's partial lots alone.
- `network withdraw` and `network invites` go by the record, so they are right in a restored folder and the spare's. `--unused` lets nobody in, and puts nobody out. An invite key can do nothing after its term.
- A change of record nodes that would leave no quorum waits, and a network that is in that state can be rescued. A new record node serves also if it is down or restarted during the change, or has its draft in `identity/network.json`.
- A backup fails on a folder that it can't read, and has a relay's count of traffic. `restore --from` replaces damaged settings, and a node's `init` that fails can be repeated. Two `relay set` at once both take effect. An outbound-only relay takes no calls, whatever its `--listen`.
- The alerts fire for record nodes behind a firewall, and for a read-only disk under a monthly limit. `doctor` and `/healthz` name a store's trouble. A damaged page in a record node's store is reported at the start.
- Nodes that ran under root, with `--hours` in some containers, or with version 1 before a new root key, start again. `dev down` kills only nodes, `dev up` outlasts a withdrawal, and `demo` cleans up when its terminal closes.
- A drain waits while its open port is needed or the record nodes can't say, and ends on slow or partly cut links. A relay near its monthly limit serves recipients if nobody can take its lots. A lot gets a reachable copy also where few ports are open.
- A relay that checks its lots for a user goes on after a stall of its disk. It scrubs its store daily also while it serves, keeps lot files of an unknown version, and does not start without a disk that belongs on `store/lots`.
- A relay never takes an unmounted, foreign or earlier disk for its store, also after a rest or a restore, and reads one that is mounted late. It refuses an earlier copy of lots that have had a disk of their own. It reads every lot daily also across restarts, and in stores of over 5 TB. A download limit no longer lets bursts of megabytes in.
- A drain keeps a needed port while the relay rests or can't be called, ends soon beside a cut link, can be cancelled while it waits, and costs none of the monthly limit.
- `network invites` and `withdraw NAME` find members whom a copy of the folder or an invite key has invited. An invite key that is allowed again can withdraw its earlier members, and `--add-inviter` refuses a withdrawn key.
- A record node that is restored from an old backup learns the present epoch from its peers, and one that finds damage exits. The alerts fire for two nodes that are cut off together, and `doctor` reports one that its peers can't call.
- `network update` works before `join`, for an invite that outlived its record nodes. A withdrawn invite key signs no invites. `network status` names a new record node that runs without its draft.
- A record node that can't write does not count for a change of record nodes. `doctor` waits to see whether the others can call one that has just started.
- `network invites` is right in a folder that was put back by hand. It shows as closed the unused invites of a key that was replaced or removed, and an invite's JSON names its `issuer`.
- A withdrawn sender's delivery expires if all its recipients are revoked.

## Commit da7122e

### For senders and recipients

- Long sends are 3 to 5% quicker on a busy network, and more beyond 3 TB, since relays build nearly all their parity. A send waits for holders that are slow or reboot,
  keeps at most 512 connections, and ends behind a router that allows only 32.
- Among many slow relays a lot's first holder is a fast one, which ends the jams that such networks had. A transfer opens only the connections that its link needs, and takes less CPU.
- A receive writes a spinning disk in order, takes less memory, and resumes a huge package within seconds.
- A receive mends what other programs change in its partial data, notices failed writes on overlayfs, and names the files that are not in the package. `--add-beside` joins a folder and replaces nothing.
- The sender sees the share that `--only` has taken, and `failed` after a receive exits 5. A revoked or withdrawn recipient's receive exits 3. Paused holders are never taken for a loss.
- Relays that only you can't reach make a delivery `unknown`, not `lost`. Hooks hear of each change of the verdict. Stalls, the order of lists and the folders of `watch` depend on no user's clock.
- `watch` gives files or an event for every delivery, also one that expired while it was down or that your key received elsewhere. It tells of hooks that hang, and repeats an event on which a Go hook failed.
- The page's rows and marks follow the record and the disk. It replaces only files that it has named, and asks before a shorter keep deletes data.
- A send reads frames from a spinning disk a third to three quarters faster. A resumed one moves bytes within seconds, while it scans the source or reads touched files again.

### For volunteers

- The keepers' audits and probes take at most 4% of a relay's declared uplink, and a slow relay is no longer taken for one that has gone.
- A relay serves about four times as fast from a spinning disk, and from its second start on vouches for terabytes within seconds. Its scrub gives way to users, and an empty one lets its disk sleep.
- Copies and repair come from outbound-only relays first, so those send more and reachable ones less.
- `relay set --store` names a moved store. `relay status` names the hours' time zone, and gives one figure for the space. A resting relay passes `doctor`, and drains if it is empty.
- Of two copies of a relay's folder that both run, the later one exits. Under `sudo`, commands keep the folder's owner. Several outbound-only relays can share a machine.

### For operators

- A record node checks all of its store, at the start and daily, and exits if it is damaged. After the upgrade it verifies the store once, while it serves.
- A change of epoch takes no longer as the network ages. A receipt costs a record node about the same among 1,000 recipients as among 100.
- Admission counts recipients against the relays' uplink. A sender who waits is told its place in line, and about how long.
- `network status` counts `unknown_deliveries`, and exits 75 if no relay is left for them. A record node that can't write is neither up nor healthy. An unread log stops no node.
- `network restore` fetches the members who joined after the backup. `record set --store` names a moved store.

### Fixes

- Relays refuse revoked and withdrawn keys. Record nodes give a withdrawn key nothing, and a withdrawn sender's unused links are void. `status` tells its recipients.
- A relay withdraws a lot that it can't read, whatever the error, and offers no room beyond a quota. A moment without file descriptors no longer ends a delivery's repair. It works on disks with sectors over 4 KiB.
- The packaged units no longer kill a record node at its second start, or a relay that heals a lot.
- A link that is used by someone who has already signed starts `--keep` anew, and is dated by that use. The data was deleted at once. Programs from before this change can't read such a record.
- `inbox` and `sent` go on across a change of epoch. A volunteer's seat is no longer spoilt when two race for it while a record node is down.
- No member or invite key can make a record that keeps restarted record nodes from catching up.
- A replaced root key can no longer withdraw members through a lying record node, or change their terms. An unused or expired invite no longer takes a relay's place at its middle relays.
- A repeated or resumed send says "safe to go offline" only if every part has all its copies, and uploads what is endangered.
- A rerun, or Edit on the page, keeps its upload when the terms, the title or (on the page) the recipients change. An upload follows `widen`.
- `revoke` takes a contact, a link and a team of one name together. A team that is added again leaves out a member who was revoked alone.
- `add` brings back a revoked recipient who had signed, and a rerun of `send` respects that revocation. A withdrawn recipient no longer stops a send from resuming.
- A file that holds more than its size says fails the send, where it arrived cut short. A send ends on time though its share hangs.
- Commands on a delivery with 1,000 recipients end on a link of 2 Mbit/s, and reruns use up none of its limits.
- A later proof never shows a later time than `status` did. An edit whose vote is split exits 75, and says whether it may yet take effect.
- A restricted send waits for a relay whose disk is nearly full, once that relay and the record nodes are upgraded.
- A send that was paused, or whose computer slept, no longer takes old receipts for fresh ones. One on few relays no longer waits for ever after a holder drained or failed for a while.

### For developers

- The lab has the workloads `long` and `jam`, and two searches for faults. Stored data of commit 2609d00 is pinned by tests.

## Commit 2609d00

### For senders and recipients

- `--to-link` sends to someone who has not joined, and `--to-any` to a team for which any one member signs.
- `send` takes several paths with `--name`, and has `--dry-run` and `--mhl`. `--regions` and `--volunteers` restrict where copies lie, and `widen` allows more.
- `status`, `sent` and `inbox` say whether a delivery is safe, short, endangered or lost. `status` also shows stalled downloads, withdrawn recipients and when the data will be deleted.
- Proofs and reports name each party as its invite does, and show the network's id in place of its unsigned name. `proof --with-files` ties a proof to the files.
- The record nodes date the handoff and each receipt, and time the terms. A download in progress gets up to three days beyond `--expires`.
- `delivered` is final: a later `cancel` only deletes the data early. A revoked recipient's receipt stands, but deletes nothing.
- A send resumes though times or permissions have changed. A receive skips what is already there, signs once `--only` has made the folder whole, and stops within a minute of being revoked.
- The web page does all of this, and the Go package `baton` does it from other programs.
- Under overload a send waits before it uploads, and may begin up to 20 s after there is room.
- A new transfer engine is quicker on long, lossy and slow links, and a long send uploads about 1.02 times its package, not 1.10. [Performance](../docs/performance.md) has the figures.
- A send or receive can fill about 90% of 10 Gbit/s on four cores, and then takes up to 450 MB of memory.

### For volunteers

- A relay needs no open port: it maps one on its router, or works through other relays. Reachable relays give up to half their uplink to that.
- `--monthly-limit` and `--hours` bound a relay, and `relay status` shows its traffic.
- Repair uses at most 80% of `--uplink`, and gives way to other traffic. A busy relay shares out the declared uplink, so declare the true one.
- Relays now build the parity, so a handoff costs them about 3.3 times the package in uplink, not 2.2.
- A relay uses two cores at most, unless it declares an uplink of 2 Gbit/s or more. It keeps up to 1 GiB of each new delivery in the system's cache, for recipients who come soon.
- A relay that is over 85% full deletes surplus copies, unless most volunteers of a large network have space. An idle one uses less than half as much CPU.

### For operators

- Record nodes can be replaced, alive or dead, and the root key can be rotated (`network change`). Invite keys let it stay offline, and `network invite --count` admits many.
- `backup` and `restore --from` save and put back a node's or a network's keys.
- New invites lapse after 30 days unless used, and new users have a quota of 16 TB. Earlier invites keep their terms.
- Admission follows the measured churn, and promises up to 90% of the usable capacity, or toward 95% in a large network. No one user can fill the network. A user has at most 1,024 live deliveries (before: 10,000).
- Relays can't choose the lots for which they count, put off repair, or take more than a share of another relay. Deliveries move to other keepers once, at the upgrade.
- A withdrawn sender can change nothing, and a delivery that waits only for withdrawn recipients expires. Only members can read the roster.
- `network status` and the metrics show endangered and lost deliveries, and each record node's version.
- A finished delivery takes a third as much disk on a record node. A start no longer reads a store of over 256 MiB whole, so damage may stop the node later.

### Fixes

- After a failed write or sync, a rerun could accept files that were not on the disk. Nothing cached is trusted now, so resuming very many files starts more slowly.
- A file that was written through a memory map during a send could arrive as a mix of two versions.
- `--exclude` with a full path matched nothing, so the file was sent. `..` after a symbolic link now means what it means to the system.
- A rerun with its drive not mounted lost the earlier work. A send of a folder that held `BATON_HOME` failed at the end.
- Edits that ran at once could undo each other. One that is overtaken now exits 1.
- `custody` could say `safe` of copies that were all damaged.
- A relay now heals a lot whose header is damaged, and repair copies all that it can reach during a wide outage.
- Record nodes could vote for a second root of a delivery, and seven could not start with two gone. Keys for which anyone can sign are refused.
- Many sends at once could keep a full network's last room from each other.
- In a list of people, a blank name took the company's. On the page, Resume could make a second delivery.

### For developers

- `go test ./...` runs the quick tests, and `scripts/test-long` all of them.
- `batonlab bench`, `far` and `play` judge every run by the promises. `play` replaces `peak` and `load --script`, and `bench --rest` replaces `crowd`.
- The docs are a manual of twelve pages, so most of their addresses have changed. The [README](../README.md) lists them.

