# A send that could never fit its quota first cancelled an upload, or used a link
- Rows: new
- Scripts: quota-refusal-cancels-the-upload, quota-refusal-uses-the-upload-link
- Tests: TestASendThatCanNeverFitItsQuotaChangesNothing
- State: mended
- Cost: none

A model found both while testing, and 9f0f77b has them too. Only the record nodes compared a package with the quota. By then the send had cancelled its unfinished upload, or had claimed the upload link, and a house was told about "your quota".

The quota is in the invite, and an upload link carries its maker's. The send now makes the nodes' check itself, before either step. A dry run by a member still does not, since a correction's size is known only once its files are read.
