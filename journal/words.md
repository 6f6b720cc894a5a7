# One word, one meaning

## The problem

The code had grown a dialect. A model that read it as a new engineer would found three faults.

- One word meant several things. A "link" was a share link, a symbolic link, a user's access to the internet, a connection, and a step in the chain of epochs.
- A known thing had a private name. Whoever knows pre-votes, leases and timeouts did not find them under "sounding", "overtime" and "patience".
- Comments were so short that they lost their subject: "A slow flow gets small ones".

## The options

| Option | Cost |
|---|---|
| A glossary, and no other change | Every reader translates for ever, and a search for "timeout" still misses the timeouts. |
| Rename everywhere | Stored data, the wire, JSON and metrics change, and users gain nothing. |
| **Rename in the code alone** | A few things have an old name outside and a new one inside. |

The third was chosen, since behaviour was not to change. Older pages of this journal, and the names of the tests that they cite, keep the old words. The table translates them.

## The words

| Was | Is | For example |
|---|---|---|
| link, to the internet | uplink, downlink, bandwidth; line for both directions | `transport.Line` |
| link, between two nodes | connection | |
| link, in a folder | symlink | `source.SymlinkPolicy` |
| link, of the epoch chain | epoch certificate | `network.EpochCertificate` |
| mend, a lot | repair | `wire.OrderRepair` |
| mend, a piece from parity | rebuild | |
| mendable, of an error | retryable | `notify.Retryable` |
| heal | repair in place | `Lot.RepairInPlace` |
| release, of data on a disk | deletion | `Store.Delete` |
| term | retention, expiry, validity; a leader's tenure; a team's generation | |
| patience | timeout; in the record, lease duration | `tuning.AnswerTimeout`, `record.LeaseDuration` |
| overtime | lease extension | `extendedByLease` |
| stamp | timestamp, fingerprint or generation id | `statement.Timestamp`, `Source.Fingerprint` |
| sounding | pre-vote | `statement.PreVotes` |
| ballot | replica state | `record.ReplicaState` |
| standing | invite state, status; of a connection, long-lived | `record.InviteState` |
| glimpse | single-node read | `SingleNodeRead` |
| hearsay | unverified state | `unverifiedState` |
| company | concurrent receives | |
| shelf, in a store | a delivery's lots | `lotstore.DeliveryLots` |
| shelf and rack, in a merge | bucket and bucket group | `BucketGroup` |
| board | rendezvous; on the page, transfer list | `transport.Rendezvous` |
| ring | callback request | `wire.CallbackRequest` |
| door | listener; on the page, redirector | `frontListener`, `web.Redirector` |
| vigil | stall timer | `stallTimer` |
| lookout | record watcher | `recordWatcher` |
| errand, in the product | operation | |
| bench | spill file | `spillFile` |
| dress | set metadata | `setMetadata` |
| line, of those who wait | queue | `turns.Queue` |

## What stayed

- **What users see:** lot, keeper, a delivery's terms, its state "released", share and upload links, and every message, flag, JSON key and metric, such as `standing`, `mending` and `mends_total`.
- **What is stored or sent:** the paths `/v2/mend` and `/v2/record/standing`, the statement kind `stamp`, the bucket `standings`, the file `baton-stamp`, the hash purpose `source stamp`, and the field `Stamp` of a sender's journal. Where CBOR had used a field's Go name as its key, the renamed field has the old name in a tag: `Soundings`, `Stamps`, `Menders`, `Racks`, `Shelves`, `Links`.
- **Words for things that have no usual name,** such as flow, span, feed and debt. The package that owns each defines it, and [the architecture](../docs/design/architecture.md#words) lists the main ones.

Two words still have two meanings. A "line" is also a recipient's entry in a record (`Record.Line`). A "home" is a user's folder, and in the scheduler a relay's first connection.

## How behaviour was kept

A throwaway program on `go/packages` renamed in batches, for Linux, Windows and macOS, with the long tests' tag. It then checked that every identifier still resolved to the same declaration. That check refused two names: `repair` for a type, which clashed with the package, and `undo`, which shadowed another name.

Comments were rewritten in commits of their own, and a second program checked that such a commit changed no token. A model did the rewriting. On a piece's way from disk to disk it went sentence by sentence. In the lab and in tests it only replaced the words.

## A second reading

A model that was new to the code then followed a piece from disk to disk. It read the two pages below, and the 27 files that the architecture names and package `build` with their code. In the rest of the data path it read the comments with little of their code, and rewrote only the worst, so terse comments remain there.

| Rewritten | Had to be decoded | Garbled | Contradicted by the code |
|---|---|---|---|
| Passages of `architecture.md` and `data-path.md` | 25 | 0 | 8 |
| Comments | 548 | 16 | 3 |

The classes are the model's own judgement. Most contradictions were rules stated without their exception. For example, a page and a comment both said that package `tuning` has every number that steers a transfer, though many stand beside their rule.

## What went wrong

- The compiler does not see a name in a string. The test of layers looked for `wire.Mend`, and failed on the main branch until it was told the new name.
- Replacing a word in comments without reading them made nonsense where the word was meant in its everyday sense: "Patience can't be saved up" became "AnswerTimeout can't be saved up".
- "Line" was chosen for the access to the internet while queues were still called lines, so those had to be renamed too.
