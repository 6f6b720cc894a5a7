# Errors and doctor named no cause, or a false one
- Rows: D9
- Scripts: slow-dns, relay-out-of-inodes
- Tests: TestEachStepOnTheWayToANodeIsNamedWhenItFails, TestARouterThatIgnoresNATPMPIsSilent, TestAFilterThatInspectsTLSIsNamed, TestWithoutFileLocksACommandWorksOrNamesTheLockAndItsFolder
- State: mended
- Cost: none

Models that tested unusual machines and networks found these.

Only the dialler knows whether the name, the proxy, TCP or TLS failed, so it now words the error and gives the hint. A quorum's failure and a timeout keep that hint.
`doctor` blamed the MTU for a slow look-up of names, since its large echo made a new connection. Both echoes now share one.
A lock that can't be taken is named with its folder. A disk with no free inode is told from a full one, and a router that ignores NAT-PMP from one that refuses.
