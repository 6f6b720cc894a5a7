# Where baton and outside services disagreed

A model read baton's clients of proxies, webhooks, mail servers and routers, and listed mismatches, some from its memory of the specifications. A second model looked each one up and mended those that cost users something. The tests use local mocks. No real router, proxy or mail provider was asked.

Only Standard Webhooks and the MHL schema were opened as originals. The other texts were read as quotations in public pages and code, which the table says.

| Mismatch | Source | Verdict |
|---|---|---|
| A webhook's `Retry-After` was ignored | Standard Webhooks, "Delivery success and failure" | Mended. It is honoured as seconds or as a date, up to an hour |
| A webhook's 410 was retried every minute without end | the same | Mended in part; see below |
| One mail had 4 minutes in all | RFC 5321, 4.5.3.2, from a quotation of the same section in a forum | Mended. It demands a timeout for each command, and advises up to 10 minutes |
| A local mail server's demand for TLS counted as a refused password | the replies 530 and 538, as mail servers' code has them for RFC 3207 and RFC 4954 | Mended for an unencrypted session. The error says what to do, and the password does not rest |
| A proxy's 408 counted as a ban | RFC 9110's text for 408, quoted | Mended. The client may repeat the request, so it counts like a 504 |
| PCP's delete suggested an outside port | RFC 6887, 15.1 with erratum 3621, quoted | Mended. The port is 0 |
| UPnP's error 724 got no second try | miniupnpd's list of errors; another client retries with equal ports | Mended in that way |
| No alert was for a gateway | `promtool check rules` accepts the new rule | Mended: `BatonGatewayDown`. It was not fired in a running Prometheus |
| `ProtectHome=yes` hides a store under `/home` | systemd.exec, quoted | Real. The units now say so. The setting stays, since it keeps a public server out of a volunteer's own files |
| PCP retries after 0.5 s | RFC 6887, 8.1.1, quoted: 3 s is a SHOULD | Left. It is four packets on the local network. With 3 s, one lost packet would use up the 2 s that each protocol has |
| The granted lifetime and the epoch are ignored | not looked up; the code was read | Left. The mapping is renewed every 30 s, which covers a restarted router and any longer lifetime |
| Webhooks read `NO_PROXY` with Go's parser, and use `HTTP_PROXY` for `http` addresses | the code was read | Left. Other HTTP programs do the same, and a change would move working hooks onto or off a proxy |
| A hash list says `transfer`, and not `flatten` | `xsd/ASCMHL.xsd` in ascmitc/mhl | No fault by the schema, which allows both. baton flattens no history. No validator was run |

## A webhook that is gone

The specification advises disabling the endpoint. baton promises each event at least once, and has no list of endpoints in which a person could enable one again. Dropping the event, as for a 400, would lose every event until someone noticed. So a 410 is handled like a program's failure: it is reported, the other hooks hear of it, and the event is repeated each hour and at the next start. A long backlog therefore makes one post an hour for each event.

`Retry-After` is capped at that same hour, so that one wrong header can't silence a hook for years.

## A slow mail server

The RFC has six timeouts, from 2 to 10 minutes. They are minimums, so one rule serves: any read may take 10 minutes. A server that sends a byte now and then is cut off after an hour. The cost is that a server which accepts a connection and hangs holds up the mails for 10 minutes, where it was 4. Merely raising the limit on the whole mail would still have cut off a server that is slow at every step.
