# A proxy's limit on connections stopped a transfer, with a false hint
- Rows: D5
- Scripts: proxy-connection-limit-stops-a-send
- Tests: TestDeliveryThroughAProxyThatLimitsConnections
- State: mended, for proxies that answer a further request with an HTTP status below 500. One that answers 503 or hangs up still looks like a node that is down
- Cost: a refused address costs one more request to the proxy. A transfer that has met the limit keeps to fewer connections for ten minutes

A model that tested baton against other servers found it. Behind Squid with `maxconn 12`, a send to 24 relays timed out, and asked the user to allow a gateway to which it had tunnels open.

**Cause.** Squid answers 403 both for a forbidden address and for one connection too many. baton took it for the first, counted the relays as down, and kept its places filled with idle connections.

**Fix.** The proxy is full if it answers 429, or refuses an address to which a tunnel is open. For any other refused address, one request for such an address tells the cases apart. While the proxy is full, dials wait in a queue, and idle connections are closed for them. The transfer learns how many connections the proxy allows, leaves some to the calls, and takes turns among the relays as it does behind a small router. The error names the limit. A process that gets no tunnel at all can't tell, so the hint that names the gateways now also gives the number of connections.

With Squid at `maxconn` 4, 12 and 64, a send of 60 MB at 60 Mbit/s took 14, 16 and 9 s, and its receive 8 to 9 s. Two transfers and a `status` at once all ended at 6, 12 and 32. At 6, two of twelve runs of `status` said `unknown`, since the holders' answers had to queue.

My first version remembered the addresses that the proxy had ever allowed. That helps only with gateways: without them nearly every dial is to a new address. It also counted tunnels in the hook that a server overwrites, so a relay's count would have leaked.
