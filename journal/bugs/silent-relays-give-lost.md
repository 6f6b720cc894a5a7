# Silent holders give `lost` once the roster has dropped them
- Rows: new
- Scripts: empty-relay-that-left-hides-a-loss
- Tests: TestALostDeliveryIsSafeAgainWhenItsHoldersReturn
- State: a stated limit; the fix was undone
- Cost: none

Found by a model that checked clients' records against the promises. After a power cut of all relays, `custody` said `lost`, and 20 s later `safe`. The promise is that silence gives `unknown`.

**Cause.** The census counts as silent only relays that are on the roster, and takes the others for gone.

**The fix that was undone** (bbac7624). A loss was `unknown` while any relay was away that had left after the handoff, and had neither drained nor been withdrawn. Ten tests had to expect `unknown` where they had expected `lost`.

A model that tested it let every holder answer that it had nothing, and then stopped a relay that had never had a lot. The verdict went from `lost` to `unknown` for good. Where 100 relays leave each hour, no sender would ever have been told to send again. That is worse than a `lost` whose text says that the holders may return.

**Other ways.** A relay that has left for good and one that is silent look the same, and under churn most real losses are of the first kind. So after any time limit, silence gives `lost` again. Counting only the holders that the roll call or the keepers name fails once repair has moved the lots and the keepers are down too.

**Why no rule does both.** This is an argument, and no more code was tried. Take two runs in which all holders of a lot fall silent at the same moment. In one their disks are destroyed, and in the other they return after a time T. Until T, every node and client sees the same messages in both. A rule that reports the true loss after a time t thus says `lost` in the other run too, whenever T is over t. A rule can only choose t, or leave some true losses unreported. Saying `unknown` while no relay at all answers would pass the script, but one running relay would bring the bug back.

So `lost` means that no relay on the roster has some part, and it can turn `safe` again. [The message](../advice-for-a-loss.md) says so, and a Go test of that has replaced the script.
