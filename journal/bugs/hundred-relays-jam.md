# 104 relays jam on one machine
- Rows: new
- Scripts: `scripts/hundred-relays`, which failed on 16 shared cores. It is too large for `scripts/bugs`
- Tests: none
- State: open: the machine runs out of processor time, and retries then add to the load
- Cost: none

A model found it when it ran the fault run for 26 machines on one, with 104 relays. [The runs and the counts](../hundred-relays.md#the-cause) show that commit 9f0f77b jams alike, and that a third of the deliveries do not.

Since [keepers are calm](../calm-keepers.md), the script has [passed once on 29 cores](../hundred-relays.md#with-calm-keepers-on-29-cores). It has not run on 16 again, and a restart can still jam eight.

At first nothing in baton was changed for it. Three kinds of work grow in the jam: keepers' probes, searches for a later epoch, and handshakes that are closed before they end. The first two are how relays find losses and new record nodes while the record nodes are silent, so cutting them has a price. The cores are nearly full before any of them begins, so that alone would probably not make the run pass.

These are left to try: no handshake for a caller that has hung up, no closing of a slow handshake for an address's share, and one probe of a silent relay for all of a keeper's deliveries.
