# Leads about the record that did not repeat

| Lead | What was found |
|---|---|
| A team whose signer is revoked and whose last member is withdrawn never expires | On the real programs it expires after the three days. The fix in [the wait for withdrawn recipients](bugs/wait-for-withdrawn-recipients.md) covers it, and `TestTheWaitForWithdrawnRecipients` has the case. |
| A revoked member sees a former teammate's later receipt | It does, and the receipt is true. The promise is that a recipient learns of nobody outside its team, and the slice has only those who shared a term with it. A set does not show whether the receipt or the revocation came first. So hiding it means hiding every teammate at a revocation, and a later read would then return less. |
| One delivery in trouble has the record nodes judge all of them every 12 s | By reading it does, as the manual says, and breaks no promise. After a pass a node rests four times as long as that took, so where a pass takes over 24 s none comes early. It was left, since one loss is the best sign of more. |
