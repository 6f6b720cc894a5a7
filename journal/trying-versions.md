# Versions and links, tried by someone who had not built them

The commands were run on real processes as a studio and its houses would run them, with the promises in hand. No byte was ever wrong and no "safe" was false.
What broke lay between features: each had been tested on the history for which it was designed.

| Fault | Cause and cure | Rejected |
|---|---|---|
| A master sent with `--expires 14d --copies 4` got a version with no expiry and 3 copies, whose loan then kept the first one's bytes for good | Only recipients and regions were inherited. Now the offer's terms are too | The terms as they stand now: `expire --expires 1h` is how one ends an old version, and its successor would have gone with it. They would also change under a rerun |
| An unused link with a passphrase and a lapse was followed by one with neither, and a text that named the title | It was a warning. Now the lapse is inherited, and a missing passphrase is refused, since it is not kept | Leaving that house out: nobody would wait for it |
| `send --replaces V1`, run again after more edits, made a third version for the first one's recipients: one who was revoked in the second got it, and one who was added did not | The run replaces its own last version, but took recipients from the one that it names. Now it takes both from the same | Refusing the rerun: it is how a script sends each day's cut |
| The page crashed at the first download from a second network | Shared speed limits and several networks were built side by side, and only the first client had the table | A table for each network: the limit is the office's |
| A version that only cut a frame was signed for with the frame still there, and the output said "1 removed" | A folder that has every file passes as the package. Now what the earlier version left is in the way without `--overwrite` | Deleting it unasked |
| A house that had taken a version which was then cancelled could not update: that one's new frames counted as its own | A version names its ancestors only. The home now notes whose and whose descendant each received delivery is, and finds other branches there | Having the sender list branches: it would change "version 2 of 3", and it can't know of every one |
| A folder that became a file stopped an update | Obsolete files went after the commit. Those in such a folder now go before it, all or none | Moving the folder aside: one more state to resume |
| A file of the user's with a new frame's name was replaced, if the home had received that version into any other folder | The exemption for mending a damaged copy was by home. It is now by folder | |
| An update by `--only` left cut frames, and put `failed` on record after a part that had succeeded | The check that follows a part had no consent, and recorded its refusal | Giving it `--overwrite`: it would replace files that were not chosen |
| `show LINK` did not say that the sender had replaced the delivery | A look got only the offer and the seal. It now gets the sender's signed `version` and `replacement` too | A node's word for it, which needs a count of its own |
| A link's try with `--overwrite` tried no room, and so used the link | The room is tried when a stage is made, and which files need one shows only with the key. It now goes by their times | Only the patch's own size, a sure bound but a poor one. The price: a copy that has lost its times needs room for all of it, though it may need none |

The same note of the sender keeps a delivery from naming another sender's as its earlier version, to have that one's files deleted. Record nodes check only loans.

**Wrong guesses.** With `--keep 0`, a middle version that nobody signed for outlived the last one, and looked kept for ever. It expires after 72 hours, by the rule for
recipients whom nobody waits for. Loans held through five replaced record nodes on released relays, where a fault had seemed likeliest.

**Left as it is.** `--exclude` is not inherited, like all else that chooses the source. A delivery stays "replaced" when its successor is cancelled. The released `verify` refuses a proof of either version, and names its own age as the cause.
The released `sent` fails in a home that has issued a lapsing link.
The released `receive` can't see that a lender has expired, and keeps asking the relays, which refuse it.
