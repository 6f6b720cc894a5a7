# One liar and one slow node failed a send by upload link
- Rows: new
- Scripts: one-liar-fails-a-send-by-upload-link
- Tests: TestASendOutlastsALiarAndANodeThatHasMissedItsClaim
- State: mended
- Cost: a lookup that is refused for another cause, while the link is usable, fails half a minute later

A model's independent checker found it. Record nodes give a house the recipients' keys only once they have its claim to the link. One node had signed for the claim and dropped it, and another had missed it. The client believes two refusals, which is right only if honest nodes agree, and so the send exited with 1.

After such a refusal the send now asks a quorum whether the link is still usable. If so it repeats its claim, which brings the slow node up to date, and looks again. Believing only a quorum's refusal was rejected: with one node down, a liar could then keep a withdrawn member waiting for good.
