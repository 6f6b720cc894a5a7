# Links that lapse, links with a passphrase, and the message that goes with them

## The problem

A link was good for ever to whoever found the mail that it was in. The house that got it saw one long word, and nothing that said what it was or where to get the program.
Commit b567e40 had built a lapse and a passphrase. The lapse is taken from there. The passphrase is rebuilt, and is much smaller.

## Lapsing

The sender is offline, so the record nodes must refuse a late claim.

| Option | Verdict |
|---|---|
| A date in the link | Rejected. A changed program ignores it |
| A date in the link's naming | Rejected. Namings are signed before an upload that may take 13 hours |
| The nodes' running time, as for releases | Rejected. The sender could not be told a date, and a late lapse is the unsafe side |
| An optional field of the naming | Rejected. A node that skipped it would vote for a late claim |
| A duration in the naming's body, from the handoff or from the naming if that is later | Chosen. A node that can't read it holds no naming, so it votes for no claim |

The sender dates such a naming by the record nodes' clocks. Before the upload it asks the nodes a question that only upgraded ones know, so an old network gives a plain refusal.

**A race that b567e40's first test found:** a look said "lapsed", and the claim then succeeded. For up to 10 s after a handoff each node has only its own stamp, so its own copy gives the link no date.
A node now reads from a quorum in that case. `TestALinkLapsesRightAfterTheHandoff` claims with no look before it, since the look fetches the stamps and hides the fault.

A bid that had its quorum in time may be finished later. Otherwise a home that was killed would leave the link neither used nor free.
A lapsed link still counts as waiting, so the data stays for a new one. `add` names the new link before it revokes the old one: in the other order, a delivery that all others have signed for is deleted in between.

The new link inherits nothing, and `add` warns of that. The page used to show links by calling `Add`, which would now have replaced a link that lapsed a moment before with one that never lapses. So showing has its own call, `Client.Links`.

## Passphrases

The whole link is encrypted. It then names neither its delivery nor its network, and no node knows of passphrases.

| Option | Verdict |
|---|---|
| The sender chooses one, as in b567e40 | Rejected. That needed a strength estimator that knew only English, and Argon2id with 128 MiB: 0.42 s for each guess, and one salt for all links so that 1,000 would not take seven minutes |
| A random one, kept in the home | Rejected. The home stores no link, and should not begin to store their passphrases |
| 80 bits and Argon2id | Rejected. It saves four characters, and keeps the cost |
| 100 bits for each link, derived from the sender's key, and one plain hash | Chosen. Nothing is stored, a rerun prints the same, and one house's passphrase opens no other's link |

A locked link has another key than a plain one of the same name. The sender tries both against the record, and so knows which kind it has issued.
That is why `add --to-link` with no flag shows a locked link as it is, and can't print a twin that needs no passphrase.

The same link may be shown again with other relays' addresses in it. So the nonce is a hash of the plain text, and never repeats for different ones. The lock adds 28 bytes, for which short links leave room within 300 characters.

## Where the operator offers the program

Strangers will run what they find at that address, so one node's word is not enough.

| Option | Verdict |
|---|---|
| A field of the network's file | Rejected. Links carry that file's hash, so a running network could never add or change it |
| A field of an epoch | Rejected. Released relays refuse an epoch with a field that they don't know, and a new address would need a change of the record nodes |
| A statement that the root key signs | Not built. It is the strongest, but needs a store, a merge and an order among versions |
| A setting of each sender | Rejected. Every sender would have to be told |
| A setting of each record node, believed once more nodes agree than may lie | Chosen. It is one call, and it rests on the same assumption as the record |

## The message

Scripts read today's text by looking for the links, or for the last line. So `send` prints the message once, indented and before the links, and each link still stands once under its name.
JSON and the page have a whole message for each link. A locked link's message leaves out the title, which the lock is meant to hide.
