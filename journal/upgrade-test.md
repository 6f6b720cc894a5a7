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
