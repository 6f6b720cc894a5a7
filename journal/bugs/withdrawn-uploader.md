# A withdrawn member kept its upload by a link
- Rows: new
- Scripts: withdrawn-uploader-keeps-its-upload
- Tests: TestAWithdrawalEndsAMembersUploadByALink
- State: mended
- Cost: none

A model that tested the operator's tools found it. The send waited until its timeout, and the upload stayed on the maker's quota.

The nodes judged an upload by its offer's invite, which is the maker's, and looked at the sender only for a new offer. That check now also covers heartbeats and the handoff, and a withdrawn sender's upload is released at once.
