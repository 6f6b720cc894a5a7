# What baton says of a lost delivery

A model that destroyed every holder of a delivery found that the same `baton send` heals it, and keeps its id, links and receipts. But nothing said so.

| Where | It said | It says |
|---|---|---|
| `status`, `custody`, the page | "it must be sent again", which invites `--again` and costs the whole upload and all receipts | that silent holders may return, and that repeating the same send uploads only what is missing |
| A receive that gives up | to run `baton doctor` | to ask the sender for that rerun |
| `add` | nothing | the verdict, if it is `endangered` or `lost` |
| The healing send | "collecting the relays' receipts" throughout, and then "already in custody" | a percentage, and then that it has made up what was missing |

**The missing percentage** was first put down to the display, which never lowers its phase. Letting it go back would not have helped. The upload's machine reported the roll call whenever the delivery was certified and the roll was being called. A healing run is certified from the start, and calls the roll at once, since it has nothing queued yet. The machine now reports that phase only when its lots are done, or while it certifies or publishes. Five of five real sends of 20 s then showed their progress, where none had.

**Since when.** Our first guess was that nobody knows when a holder fell silent, since the roster has no dates. But the record nodes keep the departures, for receives that wait. A census that finds a loss now asks for them, for up to two seconds, and gives the last departure since the handoff.
The departures of the first holders would say more on a large network, where some relay has always just left. But repair may have moved the lots to a relay that rebooted a minute ago, and "silent for three days" would then be wrong. The last departure never overstates the silence.

**`add` now samples the holders,** as `status` does. The edit is on record before that. At first `Client.Add` did it, so the page and every Go program waited too, for up to 9 s. Now only the command samples, and it gives up after 3 s, since silence proves no loss. With all three holders paused, `add` took 4.2, 4.5 and 4.5 s before, and takes 3.3, 3.3 and 3.6 s, on a busy machine. With no silent holder it took 0.3 s. The cost: on a very slow line, `add` may not tell of a loss.

**The advice is one step short for a version that borrows.** A model killed all holders on real processes. The same send healed a delivery with a revoked and an added recipient, and one by an upload link. For a correction it exited with 1, because it can't upload its lender's parts. Its hint names the new version to send, and a test now follows that hint.

## Two more answers that misled

- The hint for a package that can't fit its quota said to get a larger invite, which `join` refuses in the same home. It now says that this needs a new home and gives a new id. Raising a quota in place would be the real cure, and needs a new statement from the operator.
- The same send after the last receipt made a new delivery without a word, so a timer and a `watch` looped for ever. It now warns. Reporting the old delivery in place of a new one was the other choice. But the manual allows the new delivery, and a house that has lost its copy needs it. The warning says "seems", since it compares names, sizes and times, and reads no file.
