# A new delivery on the page met an earlier one
- Rows: P5, P6
- Scripts: page-new-delivery-keeps-changed-terms, page-new-delivery-cancels-stopped-upload, page-refused-edit-cancels-upload
- Tests: its scripts
- State: partly: a stopped upload can still be cancelled without a question; no fix for that was tried yet
- Cost: none

**Found** by a model that tried the page's fixes in Chromium.

**Mended.** A form with no deadline said "Done" of an earlier delivery whose deadline had been set on its own page, and the data was deleted then. The form was compared with the last request, and not with the record. It is now refused as having other terms.

**Open.** A home has one journal for the same paths and people. So a new delivery of those with another title or other exclusions cancels the stopped upload, though the hint says that it stays. And `takeOver` gives up an edited upload before `checkExact` refuses the edit. No confirmed data is lost.

**The lab is now out of date.** Its page client repeats a send as a new form, also after it has changed the terms. That is now refused, so a seed that draws it breaks the rule `exit-code`, as 62103 does. The client should resume the row instead.
