# UPnP mapped the port on a line that was not in use
- Rows: E3
- Scripts: upnp-maps-on-the-unused-line
- Tests: TestThePortIsMappedOnlyOnTheLineInUse, TestTheMappingFollowsARouterThatChangesLines
- State: mended. Behind a second router, two connected lines can't be told apart, and the first that accepts is taken
- Cost: two more questions for each line at each renewal, if the router lists more than one

A model that tested baton against the specifications of other servers found it. A router listed an unused line first, which accepted the mapping. The relay stayed outbound-only, and blamed a firewall.

**Cause.** The relay took the first service that accepted, and then kept to it for as long as it accepted.

**Fix.** Each renewal asks every line for its status and its address. The line with the address at which the record nodes see the relay ranks first, then a connected one, then one that does not say, and last one that is down or has no address. Only the best rank is asked for the port, so a refusal by the line in use is shown as that.

The tester proposed to try connected lines first. That would have missed a second connected line, as for television, and a router that changes lines later. My first draft trusted the address before the status, which fails if a router shows its one address on every line.
A mapping on a line that the router has left is not deleted. Its lease ends within ten minutes. Only mock routers were tried.
