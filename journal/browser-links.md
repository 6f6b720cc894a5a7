# Links that open in a browser: the way in, and who is trusted

A producer who installs nothing could not receive. A prototype showed that baton's own code can receive as WebAssembly, through a gateway. It had no limits, no flow control, no formats and no way to say who is trusted. This entry is about those.

## The way in

Both browsers open WebSockets one at a time: in the prototype's trials, 16 sockets that each waited 200 ms took 3.3 to 4.9 s. baton dials about a hundred connections, so they must share a socket.

| Option | Why not, or why |
|---|---|
| yamux or smux inside the WebSocket | Not built. yamux starts every stream with a window of 256 KiB that a receiver can't lower, so 16,384 connections could make a gateway hold 4 GiB. Neither gathers frames into large messages, and in the prototype Chromium took 150 MB for each CPU second in messages of 16 KiB, and 305 in messages of 256 KiB |
| The prototype's framing | It had no back pressure. It closed a connection whose queue reached 256 parts, which could be 64 MiB |
| **The same framing, with credit** | A gateway holds at most 32 KiB for a connection, and a stalled one holds up no other. It passes `nettest.TestConn` |

The connections inside a WebSocket enter the gateway's server through a second listener. So the limits by address, the strangers' lane, the fair shares and the review of keys needed no new code. Only the WebSockets themselves needed a limit. They get a sixteenth of the connections, shared evenly among addresses by the code that shares the others.

The prototype told browsers from programs by peeking at the socket, which works only on Unix. TLS's own hook for choosing a configuration does it everywhere: a browser offers the protocol `http/1.1`, which baton never does. That alone was not enough: Go's own client names no protocol when it asks for a WebSocket, so the operator's check got baton's certificate. An offer of TLS 1.2 now counts too.

A reverse proxy gets a port of its own, with no TLS. Only there is `X-Forwarded-For` believed, and only its last address. On a shared port any caller could have claimed a new address for each connection.

ACME uses `autocert`, which was in the module already, with the challenge TLS-ALPN-01, so port 80 stays closed. By default that library places an order for whichever handshake comes, so a stranger could use up the authority's limit on failed orders. Here only the gateway's own loop places the first order.

## Naming gateways and the page

The first idea was a field in the list of gateways. Release f6dab36 refuses a signed body with an unknown field, and then the whole network's file. So the root key signs a second list, which that release skips.

Making that list whole by itself, with regions, had a gain that was not planned: a gateway can be on it alone. `baton dev up` needs exactly that. An ordinary gateway would have changed every local network's invites and the way its users dial.

A list by a replaced root key still names gateways, which are trusted for nothing. It no longer names the page: the key may have been stolen, and the page can read deliveries.

A link's locator can't say which of its addresses take WebSockets, and released programs must be able to read it. So the web addresses stand before the link, after the `#`. The released program already finds a link inside any text.

## What is signed

The sender's naming has the page, and the owner's claim says that it is a browser. Both are optional fields: f6dab36 reads such records and proofs, and its record nodes refuse to vote for them.

Anyone with a link may finish another's claim. A released program would have dropped the mark while doing so. So a node that holds a bid with a quorum votes only for claims with the same mark.

The design had the sender sign the page's hash too, and fetch the page before a send. That was left out. A host can give one visitor other bytes, so the hash would have proved nothing, and every upgrade of the page would have broken the links that were out. `SHA256SUMS` lets anyone compare a host's files with their own build.

## Corrections

A link's owner is normally carried over to the next version by key, with no new link. A browser's key lives in one page's storage, and the page has no inbox. So such a house gets a new link.

A link's other terms are inherited as the strictest of all houses'. For a page that has no meaning: it is trust, and not a protection. Each house inherits only the page of its own last link, and nothing from a revoked one.

A browser can't apply a patch. A version that has a link for a browser is therefore uploaded whole, and says so. That costs a large package its quick correction; `--browser=false` keeps it.

## Building the page

The module has over 20 MB, which is too much for the repository. A release embeds it. Any other build compiles it from the source when the page is first asked for, so that a local network which nobody opens in a browser pays nothing.

## What was checked

- A gateway took 2.5 to 3.5 CPU seconds for each GB, and 98 MB at its peak. That is from three receives of 500 MB by `batonlab as-browser`, on loopback with no outer TLS, on a machine that was overloaded tenfold. The prototype took 1.5 to 2.6 on a quieter one. One core carries 1 Gbit/s either way, so this was not tuned.
- Release f6dab36 received by such a link, showed the delivery and verified its proof, without the browser's mark. Its operator's command kept the new list in the network's file. Against its record nodes, `--browser` exits with the reason.
- The checker's profile `outside` ran 25 deliveries from and into a bucket and through WebSockets, with 33 faults of nodes and 106 of commands, and broke no rule. Its first run hung three commands, because the driver had sent the bucket's traffic to a proxy that carries only tunnels. The checker catches a planted lie for four of its five new rules; the fifth has no such test.
- ACME was tried only against Pebble, Let's Encrypt's test server, and no renewal was seen.

## What a tester found

A model that wrote none of this used it from the manual, in Chromium and Firefox.

**No browser could reach a gateway with a certificate of its own.** The port's TLS settings turn session tickets off. The settings for browsers did not, and `crypto/tls` takes the tickets' keys from the port's. So the handshake failed for every caller that asks for a ticket, as all browsers and curl do. Go's client asks for none unless it has a cache, so every test passed, and the operator's check said "up". The real browsers' tests use `ws://`. It hid by hand too, since the page quietly went on to a second gateway behind nginx. Tickets are now off for browsers as well, and the tests' client asks for one. The lesson: try each way in with the real caller, and with no other way open.

- A correction's page did not say that it was one. Saved into the first version's folder, it used the link and failed only at the end, on a changed file of the same size. Files that the sender has cut would stay there unnoticed. The page now says to choose another folder.
- A second save that was stopped said "Nothing is signed" beside the receipt.
- Not mended, and now in the limits: the link stays in both browsers' history, though the page takes it from the address bar. After a crash, Chromium's `.crswap` files stay in a folder that is then signed for. The page can't tell them from another tab's.
- Not mended: after a wrong file is given to "I have the file already", the sender reads that the house's folder can't be written or read.

These held: markup in a title, a note and a name; looking, reloading and a second tab; a revocation before and during a save; a link that the program takes meanwhile, that has lapsed, or that is not for a browser; a passphrase; an empty file; full disks; symlinks in the chosen folder; a closed tab and a killed browser; a team beside the links; a restricted delivery; and both gateways killed during a download, with a relay frozen. nginx 1.22 served the page under a path and passed the WebSockets. Its log of requests and referrers had no part of a link.

The two changed rules of the checker were read again, and are sound. Objects appear one by one, so "whole or nothing" can't hold for a bucket; each key must have the sender's bytes, and exit 0 still needs all keys. The rule for links now covers more commands, and none fewer.

A third model read the fix for session tickets. Its changed test is stricter: the client now asks for a ticket, and no assertion changed.
