# A fresh look at gateways and hole punching

A model that wrote neither feature did this testing. It read their code first, and then set both up by the manual's commands, with real processes in network namespaces.
Each case ran once, on a busy machine. No case lost data or gave a false verdict.

## Faults that were mended

| Fault | Cause | Test |
|---|---|---|
| A resumed send's questions to holders, and one kind of audit, could pass a gateway that the restriction does not allow. An audit carries a slice of an encrypted piece. | The surveyor replaced its restricted client with the plain one. This was found by reading: the bytes are too few to show in a gateway's counter. | `TestASurveyPassesOnlyAGatewayThatTheDeliveryAllows` |
| A gateway that was taken off the list carried a restricted download for 100 s more, to its end. It would have heard of no revocation either. | The record nodes refuse such a gateway, and it took that for an outage, in which keys stay good. | `TestARemovedGatewayEndsTheTransfersThatItCarries` |
| `--add` refused the new card of a gateway that had lost its folder. | It replaced an entry only by key. | `TestAGatewayThatLostItsFolderIsReplacedAtOnce` |
| Just after both gateways were replaced, a house's `show LINK` gave up with "another key answers". | Gateways learned the new list only with the roster, up to 10 s later. The operator's command now tells them. | the same |
| With only its allowed gateway down, a restricted delivery said that no gateway could be reached, and blamed the proxy. | The message ignored the restriction, and took the hint of a refusal for an HTTP 503. | `TestADeliveryWhoseOnlyAllowedGatewayIsDownIsNotCalledLost` |

## Gateways

Debian's Squid asked for a Basic login, and allowed only two gateways. Packages had 20 or 30 MB.

| Tried | Result |
|---|---|
| `send`, `show`, `custody` and `receive` under `--regions`; a link's `receive` under `--volunteers` | The other gateway passed at most 136 kB for a command, which fits its calls to record nodes. |
| `custody`, `status`, `sent` and `inbox` with the allowed gateway killed; `custody` with it removed | `unknown`, never `lost` |
| `custody` with both gateways killed | exit 75 |
| One of two gateways frozen | New commands took 2 s, but `sent` took 8 s. A running receive of 10 s took 11 s. |
| A wrong password, in nine commands | One try for each command, and exit 1. |
| The proxy killed for 3 s and then refusing the password for 10 s, in three transfers | All finished, in 39 to 44 s in place of about 16 s. Squid logged ten refusals in all. |
| A link or a member revoked in a download; a member withdrawn | Exit 3 with the true reason, within about 3 s. |
| A lapsed link | Exit 3 with the true reason. |
| All five record nodes replaced during a send and a receive | Both finished, and an earlier link still worked. |

## Hole punching

Four relays and a recipient stood behind nftables routers, one of which picked ports at random. Three open relays had 1 MB/s each. A download of 60 MB needed 15 s.

| Tried | Result |
|---|---|
| No fault | 15 s, with 24 MB straight from the homes |
| One punched relay killed and one frozen; all middle relays frozen for 6 s; a relay's address changed | 15 s each |
| The recipient's address changed | 19 s. No hole carried pieces again in the 15 s that were left. |
| A firewall at the recipient that stops every punch | 21 s, which is the open relays' rate |
| A revocation, while the recipient could not reach the record nodes | The relays refused it after 0.9 MB more on the holes. It exited with 3 once it reached the record. |
| `relay status` | `untried`, `works`, `impossible` and `fails` appeared as the manual says. |

The guards were read against the design, and nothing was found missing: targets by id, private addresses after a name is resolved, a ticket for each punch, and the rates. No new test of them was written.

## Why the fault runs punched so little

A download tries one punch for each 4 MiB, and only while 2 s of work are left. Beyond that it tries only a holder that it already reaches through a middle relay.
In two thirds of the seeds every package but one has at most 4 MB, which pays for no try. The other has 16 MB and one recipient, so a run gets about three tries, amid five faults at a time.
Seed 2 gave 5 MB when it was run again with the same liars, so its earlier zero came from timing.

The scene `holes` now runs for every seed, on a network of its own. Four recipients fetch 36 MB each while the open ports are throttled. Six faults strike in a random order, one of them a revocation.
Seeds 1 to 8 sent 42 to 53 MB each on punched connections, and broke no promise. Holes carried pieces again within 3 s after each of the 48 faults.

The first version throttled with a queue, and punched nothing. The queue held 2 s of traffic, and an end gives a middle relay 3 s for several round trips. Dropping large packets in place of queueing them mended the scene.
So a real middle relay with a full queue of seconds probably makes no introductions either.

## Changed tests

| Test | Verdict |
|---|---|
| `TestBadProxySettingKeepsItsPassword` | As strict. Two of its settings became valid logins, and `TestALoginIsReadAsItIsTyped` now has them. |
| `internal/e2e/gateway_test.go` | As strict: a port that stays closed, and one reworded hint. |
| `TestCallersShareASplicesRateByAddress` | As strict: only a call's arguments changed. |
| `BenchmarkACrowdAtStarvedRecordNodes` | It has the load and the limits of the script that it replaced. It is a benchmark, so CI does not run it; nor did CI run the script. |

## Messages that were mended later

| Fault | Now |
|---|---|
| A blocked command listed the relays that it had tried, and repeated the cause for three record nodes | A cause that lies with the proxy or with all gateways is shown once, in place of those lists |
| With a wrong proxy password, `network status` advised replacing the silent record nodes | Such a cause says nothing of a node, so it draws no advice about one |
| A member who had joined before the gateways was told only to ask the proxy's administrator | The hint also names `network update`, if the member knows of no gateway |
