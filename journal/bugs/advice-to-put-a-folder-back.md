# The run that advised putting a folder back dropped its plan
- Rows: none; found after the list at 9f0f77b
- Scripts: advice-to-put-a-folder-back-cannot-work
- Tests: TestAStoppedUpdateOfAnEndedDeliveryWaitsForItsFolder, TestOnlyACommitGivesUpAPlanWhoseFolderIsAway
- State: mended
- Cost: the stopped update's files take room during the new download

Found by a model that tested the marker of stopped updates. Bob had signed for version 2, his update of a second folder was killed, and the delivery ended. He renamed that folder and received again. baton told him to put it back, but it then stayed mixed.

Someone who has signed may still check an ended delivery, so the same run went on to open the destination. That gives up a plan whose folder is gone. The receive now ends before that if there is nothing to download and nothing to check.

By the code, the plan is still given up after the same advice if the delivery is live, or if something else has the folder's name. The old files then go to `baton-old-files-*`, as the manual says.

The script later failed in CI. It shows the bug in 1 of 24 runs at commit 570e611d, and in 5 of 24 at 7ee5d404. We guess that the rerun comes before the release is on record, but did not trace it. The script is unchanged, and is listed as open again.

The cause was that the plan and a new download shared one hidden folder, so opening the download dropped the plan. The download now uses another, and [only a commit gives a plan up](../keeping-old-files.md).
