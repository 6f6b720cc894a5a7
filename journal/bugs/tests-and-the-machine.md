# Tests failed on a busy unmount and a taken port
- Rows: T4
- Scripts: none
- Tests: TestADiskEndsBeforeAnotherNamespaceThatHasItMounted, and the tests themselves
- State: mended: the first unmounts and the port by inference, since neither failure was seen again
- Cost: none

**Found** in CI runs of [the work that failed CI](../refused-work.md). Their logs are gone.

**The unmount.** Three tests unmounted once, with no patience. A child that another test has forked holds every open file until it execs, and that is enough for `EBUSY`.
The two that only clean up now detach, and the one that goes on afterwards tries for a minute, like the other tests of disks.

**The port.** `sparePort` took a port from the range of outgoing connections, checked in one address family, and gave it up before the relay bound it. It now takes one below that range that is free in both.

**Two more**, seen once each in CI on busy cores.
`TestSavedVotesKeepTheirPromiseInTheNextEpoch` found that its network "has another epoch 1". All the package's test networks had the same keys, and a first epoch's hash leaves out addresses, so a reused port could hand one test another's epoch. That is inferred; each network now has a root key of its own.
`TestALossIsToldThoughTheRecordNodesHaveRestarted` wiped and restarted the relays one by one, so the first could be repaired from the last, and the receive rightly ended with the files. It now wipes all before any restarts.

**A disk that another namespace held.** `TestTheScrubFindsABadSectorWhateverItsError` failed once on a busy machine, and then in 5 of 6 runs beside the bugs' scripts, always after it had passed: its FUSE device could not be unmounted for two minutes.
A mount namespace that is made during a test gets a copy of the test's disk, which keeps the loop device open. Removing the mount point ends every such copy, so each disk's end now does that. The test then passed 45 of 45 runs.
The first guess was a sound lot that fails with its bad neighbour, in one merged request. No run showed that.

**A copy too many.** `TestDamagedLotsHealEachOther` waited for exactly the lots that each relay began with. On busy cores a keeper had the last damaged lot rebuilt on the other relay first, which is right, in a third of the runs that shared one core.
The test now waits until no lot is damaged, and has each proved by the relay that had it.

**A cluster that is wholly down.** `TestDevDownStopsItsOwnNodesOnlyAndUpResumes` once found a port taken at its second `dev up`. With no node alive nothing kept the block, so I infer that another test's cluster took it. A test now holds its blocks' first ports to its end.

**Three letters.** `TestTwoOutboundRelaysShareAMachineAndAStoreMoves` once had its invite refused. Its helper put a folder in place of every `NET` in a command, and a random invite can hold those letters. That is inferred, since the log cut the invite short. It now replaces them only at the start of a word.

A page test once sent with no deadline on five busy cores. It chose "In 3 days" by typing, and after a pause of a second the browser takes the "n" for the start of "No deadline". That is by inference. The tests now pick an option without keys.
The test of a send's read error once found no delivery on record, since the reads do not wait for the offer. Its drive now fails only after that.
