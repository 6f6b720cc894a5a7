# A send whose journal had lost rows blamed every relay
- Rows: none (a lead)
- Scripts: none
- Tests: TestASendThatWasStoppedGoesOn
- State: mended
- Cost: none

**Seen** by a model that tested reruns. With the journal's rows gone and the source changed in place, the rerun waited for ever, and said that each relay "signed for lots that it can't show".

**Cause.** The relays were right. They had signed for the roots of the first run, and the rerun had signed others. It takes a disk that loses synced rows. Rows that a power cut loses have no roots yet, and that case ended well in 3 s.

**Fix.** In a resumed send, a relay whose receipt misses the roots is asked for the sender's own signature on those that it has. If they are others, the send cancels that delivery and begins anew, as for any changed source.
A relay's word alone would have let a liar cancel an upload.

**What failed.** I first asked in the survey at the start. The lots were still being filled then, and showed nothing.
