# A removed deputy's edit retried the same replies without end
- Rows: new
- Scripts: removed-deputys-edit-never-ends
- Tests: TestARepeatedReadOfABatchSeesHerRemoval
- State: mended
- Cost: a read of a batch that has failed asks every node again

Found by a model that stalled a deputy's `revoke` while she was removed. Her edit was in effect and every node was up, but the command waited for a quorum for good.

To find a package's other versions, it reads many records in one batch. Two nodes had answered before the removal and three after it, which gives no quorum either way. The batch kept those replies, so each retry judged them again. Lists had the same shape.

Making a new batch for each retry would have needed the same care in every caller. A batch now uses a reply only once.
