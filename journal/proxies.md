# Proxies: sparing a password, and naming a refusal

## The problem

A model that tried baton as a post house behind an office proxy found three faults.

- With yesterday's password in `HTTPS_PROXY`, every connection was a failed login: 36 in one send, and 84 in one minute of a watch. Office accounts often lock after ten.
- A proxy that offered only NTLM and Negotiate was said to reject the password.
- When a proxy let the record nodes through and refused the relays, `receive` said that the relays "can't be reached", and to try later.

Reading the code showed two more. A webhook retried a refused password eight times in its first minute. And any HTTP 407 was final, also one in the tenth hour of a transfer.

## Sparing the password

| Option | Failed logins with a wrong password | Cost |
|---|---|---|
| Stop for good at the first 407 | one for each connection already on its way | a moment's outage of the office's directory ends a transfer or a `watch` |
| One connection at a time until the proxy accepts one | one | a proxy answers only once the node does, so one dead record node holds all others up for 10 s, and a query has 11 s |
| **Up to three first tries, a second apart; after a refusal one at a time, at pauses that triple from 5 s to 30 minutes** | 7 in the first half hour, or 9 if the proxy takes seconds to refuse; then two an hour | a process's first connection goes alone. After an outage a transfer may wait up to twice as long again |

I chose the third. Measured on real processes: one failed login in a send, and three in a minute of a watch.

A 407 ends a command at once only if this process has never had its login accepted. After that it is passing trouble, which the transfer shows and waits out.
The state belongs to the process, since the page and `watch` run many transfers with one account. It is not stored, so each new command tries once more. A user who types ten commands with a wrong password has made ten tries.

Two cases can still cause a burst of failed logins. When a password lapses during a transfer, every connection that is being opened at that moment fails. And a proxy that lets some nodes through without a login makes a wrong password look accepted.

## Naming the refusal

The transfer machines know only that a relay was not reached. Carrying the cause through them would have changed three machines and their simulator.
A warning at the first refusal would be noise where the proxy refuses one relay and the transfer does not need it.

So the dial leaves the cause with the command's progress tracker. The tracker puts it first, with its hint, only when the work waits or gives up, and forgets it at the next progress.
The cause names no node, so five record nodes that fail alike show it once. An answer of 500 or more is not blamed on the proxy, since proxies answer so for a node that is down.
A receive used to go on with the verdict `unknown`, which speaks of damaged copies and so pointed away from the proxy. It now gives no verdict while a relay is silent, and only names the relays that it tried.

baton still speaks only Basic. It now says so when a proxy offers nothing else.

## Logins as people type them

`HTTPS_PROXY` was read as a URL, so `POST\ann` or a password with `#`, `/`, `?` or a space was refused. The login now ends at the last `@`, and may hold anything.
Escapes such as `%40` must keep working, since the released manual's form is a URL. So a text is unescaped if all its `%` signs are valid escapes. Trying both readings would cost a failed login.

## A house with no terminal

| Option | Result |
|---|---|
| Send every connection through the system's proxy, as a browser does | Rejected. A user who works directly today would meet a proxy that refuses the nodes' ports, and a setup script would run for each of hundreds of relays |
| **Use it only for gateways, and dial them directly if it fails** | Chosen. Nothing changes on a network without gateways |

On Windows the library `go-ieproxy` reads the settings, and has the system run a setup script. Its macOS part needs cgo, which the release is built without, so there baton reads `scutil --proxy` and runs no script.
A JavaScript engine seemed too large a dependency for one setting on one system. The page takes an address and a login instead, and stores neither.

The Windows build was tried under Wine, with a fixed proxy in the registry and a real Squid. That found a bug: the client that fetches pieces for a link's owner did not use the system's proxy. Setup scripts and a real Mac have not been tried.
