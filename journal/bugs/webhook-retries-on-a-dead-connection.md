# A webhook was retried on a dead connection
- Rows: new
- Scripts: webhook-retries-on-a-dead-connection
- Tests: TestAWebhookLeavesAConnectionThatGaveNoAnswer
- State: mended
- Cost: a new connection after each timeout

A model found it while it tested `watch`, hooks and backups. With HTTP/2 a timeout ends only the request, so every retry used the connection that had hung. The webhook now closes it.

Pings would also cut off a slow server that answers none while it works, and the doubling timeout is meant for that server.
