# Closing a dialog did not call off its work
- Rows: P7
- Scripts: none
- Tests: TestClosingADialogCallsOffItsDownload
- State: mended
- Cost: none

A model that tested the page found it: Receive during an outage, then Close, downloaded and signed once the nodes were back. Nothing ended the request.
Each dialog now aborts its request when it closes, also those that change a delivery, and the link's form does when it is left. The server queues nothing for a request that has ended.
