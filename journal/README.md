# The journal

Each page records one design decision: the problem, the options with their numbers, and what went wrong.
A page tells how things stood when it was written, so it may name code that has since moved. The [manual](../README.md#documentation) describes the present.
Many pages end with their subject's rules in detail, which the manual only outlines.

## Bugs

- [bugs](bugs/README.md): one page for each cause, with its state and what its fix cost.
- [cost-of-the-fixes](cost-of-the-fixes.md): sends, corrections and updates, timed against commit 9f0f77b.
- [last-wrong-answers](last-wrong-answers.md): a verdict from standbys alone, a checker's mistake, and which known issues were limits.
- [weakened-promises](weakened-promises.md): which of the promises that were weakened are bugs, and why the others stand.
- [measuring-control-traffic](measuring-control-traffic.md): the storm's driver, the figures before any cure, and the trials that did and did not end the jam.
- [record-nodes-at-scale](record-nodes-at-scale.md): summaries, editions of the roster, classes of callers, and what a record node still costs.
- [calm-keepers](calm-keepers.md): standbys, the roll call as the first announcement, a relay's life in its boot, and what is left of the jam.
- [hundred-relays](hundred-relays.md): fault runs on 104 relays, and upgrades of a busy network.
- [changes-in-detail](changes-in-detail.md): every change and fix of each release, which the changelog only sums up.
- [refused-work](refused-work.md): the work that failed CI, and where it is kept.

## Since commit bb3da490

- [conditions-of-placement](conditions-of-placement.md): promises are conditions of placement.
- [eased-checks](eased-checks.md): two checks that were eased after they failed.
- [five-rules-for-cards](five-rules-for-cards.md): five rules for cards.
- [format-in-force](format-in-force.md): counting only the nodes that know the format.
- [knowing-an-object-again](knowing-an-object-again.md): how baton knows an object again.
- [margin-for-chance](margin-for-chance.md): a margin for chance at every size.
- [one-verdict-for-updates](one-verdict-for-updates.md): one verdict for updates of folders and buckets.
- [tests-apart](tests-apart.md): tests apart, on eight cores.

## Rules in place of guesses

- [keeping-old-files](keeping-old-files.md): an update moves what it takes away.
- [consent](consent.md): what a user's yes to replacing files covers.
- [inherited-patterns](inherited-patterns.md): one rule for new paths, in place of four guesses.
- [two-readings](two-readings.md): when a pattern such as `Reel [v2]` is refused.
- [open-files](open-files.md): a send waits a minute for a writer.
- [changed-keys](changed-keys.md): a new version asks about a contact's new key.
- [one-form-for-a-send](one-form-for-a-send.md): one form for both kinds of send.
- [who-has-which-version](who-has-which-version.md): receipts are credited by key.
- [removal-writes-nothing](removal-writes-nothing.md): the sender decides on a removed deputy's begun edits.
- [moved-hooks](moved-hooks.md): which events a hook gets in a new folder.
- [advice-for-a-loss](advice-for-a-loss.md): what baton says of a lost delivery.
- [links-of-several-networks](links-of-several-networks.md): one key for several networks.
- [file-under-its-name](file-under-its-name.md): a node reads its last write back by name before it vouches for a file.
- [lease-for-each-download](lease-for-each-download.md): a download's finish ends its own lease.
- [sharing-a-measured-line](sharing-a-measured-line.md): a crowded uplink is shared at the rate that peers acknowledge.
- [rates-name-their-unit](rates-name-their-unit.md): a rate says whether it is in bits or bytes.
- [reporting-holders](reporting-holders.md): a recipient reports a holder only on evidence.
- [spread-over-regions](spread-over-regions.md): repair keeps a lot's copies in more than one region.
- [shock-recovery](shock-recovery.md): repair and admission after a third of the relays have vanished.
- [shrinking-network](shrinking-network.md): what repair does when the relays can't hold what was promised.
- [rolling-updates](rolling-updates.md): a relay that is soon back counts only for its minutes.
- [cost-of-the-rules](cost-of-the-rules.md): these rules and the seam, timed against f6dab36.
- [pinning-f6dab36](pinning-f6dab36.md): the stored data of that release.
- [outside-services](outside-services.md): webhooks, mail, proxies and routers against their specifications.

## Formats and files

- [buckets](buckets.md): sending from S3 and receiving into it, what a rerun may trust, and updates that lose nothing.
- [sources-and-destinations](sources-and-destinations.md): the seam for buckets and browsers, and a horizon for the download.
- [format-3](format-3.md): turning a format on while some relays are old.
- [geometry](geometry.md): pieces of 1 MiB, in lots of up to 256.
- [shapes](shapes.md): 16+5, 50+9, 64+6 or 80+16, by the size of the package and of the network.
- [stripe-width](stripe-width.md): stripes of 64+6 lots, not 128+8.
- [format-2](format-2.md): how signed bodies gain fields without changing old bytes.
- [files-on-disk](files-on-disk.md): turning a folder into one stream and back, safe against a kill.
- [lists-of-recipients](lists-of-recipients.md): two forms of list, and no reading of prose.
- [one-reading-of-exclude](one-reading-of-exclude.md): patterns are read from the package's top, and refused where the shell would read them otherwise.
- [junk](junk.md): one list of the files that programs write unasked, which can grow under a half-done send.
- [unknown-errors](unknown-errors.md): listing the harmless errors, and distrusting the rest.
- [storage-errors](storage-errors.md): trusting nothing that a run with a failed write left behind.
- [other-programs](other-programs.md): signing only for the package, among taggers, containers and earlier versions.
- [guards-and-read-behind](guards-and-read-behind.md): showing that nobody else wrote to a file, so that a recipient need not read it back.
- [files-in-order](files-in-order.md): where a spinning disk still sought, for reruns and for small files.
- [needless-reads](needless-reads.md): what else held a recipient up on a spinning disk: the sample, rebuilds, hash lists and tiny files.
- [writers-beside-a-transfer](writers-beside-a-transfer.md): an independent test of those guards, and the wrong receipts that it found.
- [other-systems](other-systems.md): what ZFS, macOS and Windows do otherwise, URLs as paths, and a link in a file.
- [proxies](proxies.md): sparing a password that a proxy has refused, and naming a refusal once.
- [why-a-receive-failed](why-a-receive-failed.md): how a failure gives its reason in a statement that can have no new field.
- [gateways](gateways.md): one name on port 443 for a whole network: how gateways are named, who may pass, and what it costs.
- [receiving-in-a-browser](receiving-in-a-browser.md): what the page signs for, why it overwrites nothing, and where its time goes.
- [browser-links](browser-links.md): WebSockets at gateways, the list for browsers, the signed choice of a page, and corrections.
- [one-verdict](one-verdict.md): one function each for "lost" and for how a recipient stands, and every place that shows them.
- [what-was-checked](what-was-checked.md): verdicts that say what they rest on, overdue scrubs, and reports of refused downloads.
- [unattended](unattended.md): a watch that accounts for every delivery, and hooks that hang.
- [one-history](one-history.md): one log of events with a cursor for each hook, what `baton log` can truly say, `overdue`, and mail.
- [page-edit](page-edit.md): how Edit keeps an upload, now that a send never edits, and when it asks.
- [after-a-revocation](after-a-revocation.md): true times and receipts after a revocation, used links, and one consent to replace.
- [page-rows](page-rows.md): rows that follow the record and the disk, and consent to named files only.
- [the-same-send](the-same-send.md): when a second run continues the first.
- [reading-the-source](reading-the-source.md): one read or many, and a resume that does not wait for the disk.
- [second-read](second-read.md): a source is read twice beside its upload, hash lists cost no read, and Windows keeps writers out.
- [send-never-edits](send-never-edits.md): the two rules that replaced the guesses about reruns and revoked recipients.
- [reruns-and-edits](reruns-and-edits.md): why a rerun keeps its upload, undoes no edit, and counts before it says "safe".
- [lot-store](lot-store.md): one self-describing file for each lot, and no index.
- [signed-lots](signed-lots.md): a list beside the key, in place of guesses about disks and mounts.
- [spinning-disks](spinning-disks.md): whole pieces and bands, a quick start, and what could not be deleted.

## The transfer engine

- [engine-host](engine-host.md): frames, and the host that gives a pure machine its sockets and clock.
- [engine-scheduler](engine-scheduler.md): one scheduler and one rule for lateness, for all three roles.
- [engine-upload](engine-upload.md): the sender as a state machine.
- [old-evidence-and-grudges](old-evidence-and-grudges.md): an answer is as old as its question, and no judgement outlives its cause.
- [long-on-real-machines](long-on-real-machines.md): transfers of half an hour on 78 machines, and why they miss their goals.
- [long-sends](long-sends.md): where a send of hours lost its last 6%, and sending with few connections.
- [slow-holders](slow-holders.md): relieving a holder that falls behind, and sending at 10 Gbit/s.
- [slow-relays](slow-relays.md): moving all the lots of a relay that holds rows up.
- [last-percent](last-percent.md): where a send's last seconds go beside a crowd, and a download that churned its connections.
- [double-load](double-load.md): the bound of `long-double`, and how one reboot jams nearly full relays.
- [late-holders-excuse-each-other](late-holders-excuse-each-other.md): a send that stood still under those rules, and a check of the tests that changed with them.
- [one-clock](one-clock.md): how a sender judges slow holders without feeding a jam.
- [engine-hold](engine-hold.md): the relay as a state machine that slows down rather than refuse.
- [engine-download](engine-download.md): the recipient as a state machine.
- [receive-order](receive-order.md): bands of rows from one holder, and a disk that is written in order.
- [receive-window](receive-window.md): how many pieces a recipient has under way, and when it calls one lost.
- [engine-tail](engine-tail.md): where the slowest senders' seconds go.
- [real-costs](real-costs.md): what real processes pay beyond the model, and what slow and fast senders still lose.
- [parity-by-relays](parity-by-relays.md): relays build the parity, and the sender only signs it.
- [further-bytes](further-bytes.md): what a sender uploads beyond its package, and why a restarted relay keeps its rows.
- [overload](overload.md): what happens at three times the load that relays can carry.
- [jam](jam.md): the three loops that fed a jam among slow relays, and a fast first holder.
- [flows-follow-need](flows-follow-need.md): as many connections as the link needs, and what a byte costs on them.
- [wake-ups](wake-ups.md): raw socket calls, the kernel's round trip and long windows, needless dials and the timers' slack, with the trials that failed.
- [rush-on-real-processes](rush-on-real-processes.md): a send to 717 holders and its crowd, beside the model's prediction.
- [busy-uplinks](busy-uplinks.md): nearly full uplinks on real processes, and a collapse when relays ran out of connections.
- [relay-connections](relay-connections.md): who takes a relay's connections and memory, and the bounds on further flows and on readers.
- [crowds](crowds.md): wider pools, and enough flows among busy holders and at 10 Gbit/s.
- [neighbours](neighbours.md): five ways to leave room for another connection, none of them free, and a queue that passed for a route.
- [cached-copies](cached-copies.md): no extra copies for a crowd of recipients.
- [taking-turns](taking-turns.md): record nodes that are short of CPU finish earlier callers before they greet new ones.
- [transport](transport.md): mutual TLS with the id in the certificate.
- [cpu](cpu.md): what a byte costs in CPU, and what was cut.

## The engines of version 1

These are gone, but their lessons shaped the present one.

- [roll-call](roll-call.md): one loop for sending, resuming and mending, ended by a roll call.
- [lagging-holders](lagging-holders.md): what a sender does about a holder that falls behind.
- [sender-flows](sender-flows.md): how many pieces a sender keeps in flight.
- [swarm](swarm.md): pushing or pulling between holders.
- [fetching](fetching.md): when a recipient asks a second holder.
- [far-links](far-links.md): filling a long, lossy link.
- [pool-by-uplink](pool-by-uplink.md): a crowd's pool follows the lines, and is used in two halves.
- [ten-gigabit](ten-gigabit.md): a sink for 10 Gbit/s, a collector with no room, parity in the cache, and why a send ends idle.
- [tail-and-rush](tail-and-rush.md): the rules that did not shorten a send's idle end, and why a rush left half of the relays idle.
- [ten-gigabit-send](ten-gigabit-send.md): what held a send to a third of 10 Gbit/s: a closed TCP window, the lab, and the relays' handshakes.
- [where-the-time-goes](where-the-time-goes.md): the main job on 150 machines, beside its limit, and its hard cases.
- [where-the-time-goes-2](where-the-time-goes-2.md): the same table with a wider pool and the new shapes, on busier machines.
- [where-the-time-goes-3](where-the-time-goes-3.md): the table again, in turns with the release on the same machines.
- [where-the-time-goes-4](where-the-time-goes-4.md): the table after the fixes to placement and admission, and after the work on the sender.
- [peak](peak.md): the first measurements of stretch under load.

## Placement, admission and repair

- [placement](placement.md): choosing holders by cost, and a fair share for each volunteer.
- [rank-by-column](rank-by-column.md): stripes share their rankings, which bounds a delivery's holders.
- [placement-by-load](placement-by-load.md): picking by weight, not by live load.
- [handoff-spread](handoff-spread.md): a small package lies on fewer relays.
- [regions](regions.md): a restriction is a smaller roster.
- [admission](admission.md): how much the network promises, from measured churn.
- [months](months.md): admission over whole months, how full to go, and when to keep surplus.
- [lookup](lookup.md): finding holders through eight keepers.
- [repair](repair.md): keepers take turns, so that each gap is mended once.
- [lazy-repair](lazy-repair.md): mending at the first missing copy, not the second.
- [waves](waves.md): the order of repair after a wide outage.
- [doubled-churn](doubled-churn.md): last copies first at every step, why eight keepers did worse than one, and admitting by the reachable relays' uplinks.
- [level-repair](level-repair.md): why repair fell by half with the lines idle, and how full it may make a relay.
- [joint-rebuilds](joint-rebuilds.md): one relay rebuilds all that a stripe lacks, from one reading.
- [surplus](surplus.md): when a relay may delete an extra copy.
- [healing](healing.md): making missing lots again from the files, for a sender or a recipient.
- [measured-lines](measured-lines.md): only a test upload sets a relay's measured speed.

## Hostile members

- [counting](counting.md): which copies count, and what repair believes.
- [rank-key](rank-key.md): a place in the rankings that nobody chooses.
- [relay-shares](relay-shares.md): charging a relay's resources to invites and volunteers.
- [cheating-senders](cheating-senders.md): charging a sender for the copies that it really stores.
- [collusion](collusion.md): those rules against 1% of 2,000 volunteers.

## Volunteers

- [roster](roster.md): each record node keeps its own list of relays, and readers merge them.
- [reach](reach.md): relays with no open port.
- [hole-punching](hole-punching.md): recipients fetch from those relays directly.
- [outbound-first](outbound-first.md): copies and repair spare the reachable relays' uplink.
- [first-start](first-start.md): a relay that sets itself up, missing disks, and process 1.
- [operating](operating.md): unknown deliveries, health, two copies of a relay, and the switches that are off.
- [volunteer-limits](volunteer-limits.md): a monthly limit and hours.
- [giving-way](giving-way.md): repair slows down when a home link queues.
- [invite-keys](invite-keys.md): inviting many with the root key offline.

## The record

- [record](record.md): a leaderless set of statements that no author can flood.
- [release-votes](release-votes.md): why a release never deletes promised data.
- [lease](lease.md): a download holds the data for 30 minutes, in place of guesses about who else is downloading.
- [stamps](stamps.md): record nodes date receipts and time the terms.
- [slices](slices.md): a recipient sees only its own part.
- [barred-keys](barred-keys.md): how nodes refuse revoked and withdrawn keys.
- [links](links.md): one owner for a link, and teams.
- [look-first](look-first.md): showing a link's files, and trying the destination, before the link is used.
- [senders-file-list](senders-file-list.md): showing a sender what it sent, after the data is gone.
- [guarding-links](guarding-links.md): links that lapse, generated passphrases, and the message to forward.
- [short-links](short-links.md): links and invites that don't grow with the network's history.
- [five-strangers](five-strangers.md): the main job as one test for two interfaces, and the tests of files under Wine.
- [second-version](second-version.md): a correction that uploads only what has changed, and the loan that keeps the rest.
- [upload-links](upload-links.md): one delivery from a stranger on a member's quota, with relays that need no upgrade.
- [deputies](deputies.md): where a colleague's right to edit is kept, and how a removal deals with edits that have their votes.
- [proofs-with-files](proofs-with-files.md): tying a proof to files without giving the key away.
- [epochs](epochs.md): replacing record nodes and the root key.
- [four-of-five](four-of-five.md): how many old nodes a change waits for, and erasing a retired key.
- [old-programs](old-programs.md): deleting the code for old programs, and optional fields in signed statements.
- [valid-now](valid-now.md): what a former key can no longer do, and the types that say so.
- [merges](merges.md): no record or standing stops a merge, and the search for those that could.
- [record-store-damage](record-store-damage.md): checksums for every row, and a change of epoch that ignores age.
- [receipt-cost](receipt-cost.md): a receipt costs the same among a thousand recipients.
- [reading-only-what-is-new](reading-only-what-is-new.md): a large record or a long log costs only what has changed.
- [ten-years](ten-years.md): a million finished deliveries on record.
- [limits-and-age](limits-and-age.md): deadlines that follow bytes, and the search for those that don't.

## What users see

- [users-manual](users-manual.md): a page for each reader, and where the figures for volunteers come from.
- [a-short-manual](a-short-manual.md): main rules for users, and the rare ones for developers.
- [studio-workflow](studio-workflow.md): lists, unattended receiving, hooks, hash lists and key backups.
- [sending-by-itself](sending-by-itself.md): when a card is finished, never sending it twice, and an idle cost that does not grow.
- [features-together](features-together.md): the new features tried in pairs on real processes, with what was found and what held.
- [one-queue](one-queue.md): a queue across processes with no leader, limits that change, urgent and paused.
- [for-programs](for-programs.md): progress as JSON, and refs that make a repeat harmless.
- [web-page](web-page.md): who can drive the page, and keeping it quick.
- [public-package](public-package.md): one Go package under the commands and the page.

## Testing and measuring

- [baseline](baseline.md): the figures of the first working build, commit 1233a49.
- [figures-of-format-3](figures-of-format-3.md): browsers at 20 GB and 170,000 files, the main job beside the baseline and f6dab36, and the model on fresh seeds.
- [figures-up-to-f6dab36](figures-up-to-f6dab36.md): the last figure for each goal up to that release, with its method.
- [earlier-figures](earlier-figures.md): the runs of earlier commits and for earlier goals, with their methods.
- [end-to-end-tests](end-to-end-tests.md): testing through the command line alone.
- [quick-and-long-tests](quick-and-long-tests.md): which tests run when, and why they failed on a busy machine.
- [chance-failures](chance-failures.md): tests that failed now and then, with each one's rate, cause and fix, and how to find thin margins.
- [chance-failures-in-the-page](chance-failures-in-the-page.md): cases that shared a network, steps that did not wait, and what random delays found.
- [chance-failures-end-to-end](chance-failures-end-to-end.md): races between the tests of whole networks, a write that lands late, a sync of a whole disk, and the suspects that were cleared.
- [chance-failures-in-the-roles](chance-failures-in-the-roles.md): a relay that signed for one lot in each sync, a drain whose end was missed, and tests that raced a limit of seconds.
- [fake-time](fake-time.md): the real roles on a network in memory, what an hour of it costs, and CI in three parts.
- [chance-failures-in-scripts-and-units](chance-failures-in-scripts-and-units.md): why a receive stood still behind a small router, races in unit tests, and the margins of the scripts.
- [chance-failures-second-reading](chance-failures-second-reading.md): whether the mended tests are as strict, what broke them on purpose, and the scheduler beside dead peers.
- [fewer-scripts](fewer-scripts.md): why the bugs' scripts failed by chance, their prelude, and the Go test that took the place of each dropped one.
- [review-of-converted-scripts](review-of-converted-scripts.md): whether the tests that replaced 200 scripts fail when their bugs are put back.
- [upgrade-test](upgrade-test.md): the upgrade test runs the old program.
- [fault-testing](fault-testing.md): a history checker under overlapping faults, and what each check found.
- [independent-check](independent-check.md): a separate driver and checker on versions, deputies, upload links, gateways and the log.
- [faults-after-the-fixes](faults-after-the-fixes.md): 60 new seeds and the three searches, and a second look at the checker's excuses.
- [who-has-what](who-has-what.md): random stories against a model of the manual, and what they found.
- [lying-nodes](lying-nodes.md): lies are played by a front before an honest node.
- [simulator](simulator.md): weeks of churn on the daemons' own rules.
- [engine-seeded-host](engine-seeded-host.md): replaying the transfer machines over modelled TCP.
- [bookkeeping](bookkeeping.md): what broke at 500, 2,000 and 18,000 relays.
- [scale](scale.md): what broke on 10, 100 and 1,000 machines.
- [rig](rig.md): one rig for real processes, from one machine to 1,000.
- [fleets](fleets.md): the peak with a core for each relay, a restart of 336 relays, and why the control calls only halved.

## Reviews

Each lists what a second reading found, and what it left.

- [fresh-look-engine](fresh-look-engine.md): the transfer engine.
- [fresh-look-desk](fresh-look-desk.md): versions, deputies and the log, and their fault runs.
- [fresh-look-files](fresh-look-files.md): the commands, the page and the user's files.
- [fresh-look-gateways-and-punching](fresh-look-gateways-and-punching.md): gateways and hole punching, and why the fault runs punched so little.
- [fresh-look-record](fresh-look-record.md): the record and admission.
- [fresh-look-volunteers](fresh-look-volunteers.md): surplus, limits, invite keys and restrictions.
- [a-new-users-trial](a-new-users-trial.md): the manual, followed from the release's archive to a browser's receipt, and compared with the last release's.
- [leads-hooks-and-files](leads-hooks-and-files.md): suspected faults of hooks, reports and hash lists that led to no change.
- [leads-custody](leads-custody.md): suspected faults of custody that were not mended.
- [leads-record](leads-record.md): suspected faults of the record that did not repeat.
- [words](words.md): the private words that the code had, and the usual ones that replaced them.
