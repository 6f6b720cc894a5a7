# Nodes that lacked the format were counted
- Rows: A5 of the list at bb3da490
- Scripts: old-new-nodes-drop-the-record, upgraded-nodes-forget-format-3, old-record-node-counts-for-the-quorum, old-relays-hide-too-few-volunteers, stopped-old-nodes-turn-format-3-on
- Tests: TestNoChangeCountsOnANodeThatLacksTheFormat, TestNoMergeIsServedToANodeThatLacksTheFormat, TestARetiredNodeKeepsItsKeyUntilItsDeliveriesAreShown, TestNodesRecallTheFormatFromMoreThanALiar, TestTheOperatorsFileGivesANodeItsFormatBack, TestANodeWithoutTheFormatIsDownAndIsToldWhatToDo, TestAnOlderProgramFindsNoApprovalOfAFormat, TestOldRelaysSilenceNoAlert, TestOldRelaysHideNoMissingRoom, TestRelaysAreToldTheMostCopiesOfEachFormat, TestADrainCountsOnNoPortOfAnOldRelay
- State: mended
- Cost: in format 3, a record node of f6dab36 no longer serves deliveries of format 2 either. A node that still runs bb3da490 does not see a new program's approval of `--format` until it is restarted. Four replies have a further field

A model that tested the operator's tools found six faults, on unchanged programs.

| How it showed | Cause | Fix |
|---|---|---|
| Five new nodes of f6dab36 took over a network of format 3. Receipts were gone, and the former nodes erased their keys | A node's format was compared with the draft's, which is 0 in all drafts but one. The old nodes left out what they could not read, and said that they had caught up | Each added node must know the format in force. No merge is served to a program that does not. A removed node keeps its key until the new ones know its deliveries |
| Upgraded nodes refused every send | f6dab36 had saved their network's file without the first epoch's format, which no hash covers | A node takes the format back from more than f peers, or from the operator's file |
| `network status` and the alert counted an old node for the quorum | Neither looked at its format | It never catches up, so its own gauge says 0. `network status` gives the reason |
| No alert fired with two upgraded volunteers left | The gauges used the whole roster | They leave out old relays, except for what those hold |
| A drain gave up a port that a delivery of format 3 needed | The same | Record nodes tell the most copies for each format |
| Two stopped old nodes closed on an approval that the new program had written, and turned format 3 on | They read the same file | That approval has a file of its own |

[The decision](../format-in-force.md) has the options.

**Not traced.** The tester once saw "0 lots short of copies" in `network status`, with only two upgraded open ports, while `custody` said 20 of 20. The alert for open ports now fires in that state.
