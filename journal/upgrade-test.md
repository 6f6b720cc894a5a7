# The upgrade test runs the old program

Stored samples hold what someone thought to store, and can't speak. The test builds the last program of
format 1 from the repository's history (6 s) and lets it work, so that killed sends and downloads, unused
invites and late relays are the real thing. It takes about 40 s.

Its first run found that late relays were not told to upgrade. The new nodes refused every old call as
`unavailable`, with a plain reason. Old clients print that. An old relay does not: it logs only a check-in
that is forbidden, and checks in again only when its watch is answered with `busy`. So those two calls
get those two codes. Reading the new code could not have shown it.

It also fixed a rule for new refusals. Links out of a package now stop a send, and the same arguments
must still resume an old one that has such links. The killed send in the test has one.

## A busy network

`TestUpgradeOfABusyNetwork` follows the changelog's four steps while an upload, a download, a stream of small deliveries and a repair are
under way. Three relays of nine upgrade after the users, and they alone hold one delivery: its recipient waits, and no failure goes on record.
After each step every lot file that was ever seen must still be there, unchanged. It found no fault in the new program.

An old upload that was running across the upgrade does not always say "upgrade yours": it shows its latest error, which may be that of a relay
that has left. It waits all the same, and any command that starts afterwards is told.

## The old docs' commands

`TestScriptsOfFormat1StillWork` types the commands of the old guide, and of the pages on scripting, unattended work and operating, into both programs.
It wants the same exit codes, and notes about 1,500 facts of the old one: JSON keys with their types, states, a hook's variables, the CSV's columns,
the names of metrics and every flag. The new one must show them all. The one that it did not is in the changelog: a recipient's proof shows no other recipient.
It leaves out `ui` (which has its own test), webhooks, proxies and systemd.
