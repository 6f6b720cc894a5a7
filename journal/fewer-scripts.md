# Fewer scripts, on one prelude

CI ran 406 scripts of `scripts/bugs` on real processes, beside all other tests. One of them failed by chance, which refuses a whole change.
Each script had its own copy of the setup, the waits and the cleanup, so a flaw that was mended in one stayed in dozens. A model did the work and the reading below.

| | Before | After |
|---|---|---|
| Scripts | 485 | 369 |
| Those that CI runs | 406 | 298 |
| Their seconds, by one earlier run of all on a busy machine | 5,977 | 4,315 |
| Lines, with what they share | 14,747 | 9,024 |

## The failure

It was baton's, and no wait: [a shorter copy of a database on a pool](file-under-its-name.md#a-shorter-copy-on-a-pool), in a tenth of the draws.

## Flaws that reading found

All 406 were read. Of the long ones, only the shared parts were.

| Flaw | Now |
|---|---|
| `jq -e` of jq 1.6 succeeds if it gets no input. So a send that failed passed for one that worked, and the script went on to a verdict with no id. A wait for an epoch ended when `network status` failed | The prelude and those scripts `grep` the output |
| A node counted as stopped when its first thread had ended, plus half a second | `ended` looks at every thread |
| A fixed wait for a relay, a page, a mount or an upload to begin | It waits for the condition |
| A verdict after a fixed wait, on something that must only happen in the end | It waits for the condition, for longer. Each of those bugs lasted for good |
| A poll raced a burst of renames that takes some milliseconds | strace holds each rename up |
| A port among those of `dev up`, or of outgoing connections | Ports below 10000 |
| An exception in a Python script exited 1, as a bug does | It exits 2 |
| Each script had its own cleanup, in about a hundred forms | `run` removes the script's `TMPDIR` once its namespaces have ended |

`router-stalls-receive` met a known issue in about 3% of its draws: the router shuts out the file list's few holders, and the receive stands still for up to 15 s of the 20 that the script allows.
Its own bug comes later, among the contents. So for a while Bob had the list beforehand. That eased a fault test without a fix, and was undone: the old form then passed 40 of 40 runs at a load of 120.

More tries for a script with no result were considered and left out. A setup can fail through baton's fault, and each try hides more of that.

### The scripts whose logic changed

Beside these, every script that stops a node, awaits a condition or sends by the prelude has the first two rows above, and up to 300 s for a step of its setup.

| Change | Scripts |
|---|---|
| Pads its copies, and waits for each node's write | record-node-on-a-pool-waits-for-its-own-lock |
| Waits until a started relay answers | disk-unmounted-when-a-rest-ends, doctor-passes-a-withdrawn-relay-at-rest, drain-not-saved, linked-lots-drive-unmounted, lots-folder-unmounted, monthly-limit-after-restore, old-drains-note-vouches-for-a-new-drain, restore-forgets-the-lots-disk, restore-marks-the-default-store, restore-marks-the-mount-point, restore-takes-the-earlier-store |
| Port below the range of `dev up` | capped-relay-read-only-has-no-alert, regions-step-resets-invite-key, root-run-relay-after-its-disk-dies, root-run-relay-has-no-backup |
| Waits for four evaluations by Prometheus, not 4 s | missing-disk-after-a-rest-raises-no-alert, missing-lots-raise-no-alert, shut-record-nodes-raise-no-alert, too-few-open-ports-raise-no-alert |
| Slows the renames among which it stops the receive | killed-update-of-a-second-folder-keeps-a-cut-scene, merge-hides-users-files, rerun-deletes-an-edited-cut-file, whole-receive-deletes-hidden-own-files |
| Waits for the page's address, not 2 s | page-confirmation-names-a-revoked-person, page-offers-a-folder-whose-copy-is-gone, page-update-merges-into-another-senders-folder |
| Port below the range of outgoing connections | full-record-node-says-starting, inviter-names-any-region, root-run-node-fails-after-upgrade |
| An exception is no result; waits for the first bytes | page-hint-cancels-what-stays, upgraded-page-form-cancels-upload, upgraded-page-resume-cancels-upload |
| Interrupts its send once that uploads, not after 3 or 4 s | resumed-correction-keeps-former-deputys-pick, upgrade-revokes-whom-again-let-in |
| Waits for its mount | hung-share-silences-watch, hung-share-stops-the-page |
| Waits for the node to end, not 2 s | removal-revives-a-failed-cancel, removal-revives-an-overridden-edit |
| Waits until the relay is healthy | capped-relay-read-only-has-no-alert |
| After its 20 s, waits up to 40 more for the reason | full-record-node-says-starting |
| A relay has 60 s to refuse, not 3 | fstab-path-with-a-symlink-guards-nothing |
| The node has 60 s to stop, not 10 | old-damage-blessed |
| Fills the disk once the watch runs; waits up to 60 s for the hook, not 20 | full-disk-silences-hooks |
| Waits up to 60 s for the deletion, not 15 | partial-data-outlives-a-cancel-while-unmounted |
| Waits up to 22 s for the mark of silence, not 6 | hung-share-stops-the-page |
| Asks the relay again for 30 s | hung-share-in-fstab-hangs-every-send |
| Orders the drain once the relay answers | drain-ends-on-unread-lots |
| Waits for the upload to begin, and up to 30 s for its end on record | withdrawn-uploader-keeps-its-upload |
| Interrupts its receive once that runs, not after 2 s | check-counts-a-skipped-partial-folder |
| Lowers the limit once the download runs | out-of-descriptors-records-failed |
| Waits for the upload, which is half as fast | again-pardons-a-later-revocation |
| Waits for its server's port | title-is-decoded-in-the-mail-subject |
| Ends each blip a second after the watch has met it | two-blips-make-an-outage |
| A receive that begins after the expiry is no result | full-router-starves-the-record |
| Sends until the draw gives the relay a lot that only the group holds | withdrawn-group-drains-to-itself |
| Waits for the gateway to end, and up to 60 s more for the list | fast-clock-keeps-a-removed-gateway |
| Interrupts its send once that uploads, not after 3 s | fast-clock-add-outranks-a-revocation |
| No result if the script itself paused for the 0.3 s that end a paste | slow-paste-spills-the-link-into-the-shell |
| An exception is no result | page-replace-deletes-unnamed-files |

### How that was checked

A program made most of the conversion. Each script of CI then ran at a load of about 120 to 235 on 18 cores, and its last line was compared with that of an earlier run. The long ones ran once, except `rush-fills-a-relay` and `large-file-on-32-bits`.
The conversion had made one long script pass with no work done, since its count had the name of the prelude's folder. Its log showed that, and a search for such names found no other that mattered.
The pool's script, the router's and the four with slowed renames passed 15 runs each, and that of a withdrawn group ten. The pool's script and `merge-hides-users-files` still fail on builds from before their fixes. The other changed scripts were not run on such builds.

`shrinking-network-loses-data-beside-third-copies`, a long script, showed its bug at that load, and so did its old text on commit b20c0f6c. That was not traced.

### The second reading

Another model, which wrote none of this, read the changed scripts beside their old texts, and compared each helper that CI's shell scripts had with the prelude's. No `--timeout`, signal or verdict's exit code was lost on the way to the prelude.

These had become less strict, or could pass with no answer. The new checks depend on no time.

| Script | What could pass | Now |
|---|---|---|
| fstab-path-with-a-symlink-guards-nothing | A relay that starts, and exits 5 within 60 s | It fails if the relay has begun to take calls |
| old-damage-blessed | A node that starts on the damaged row, and stops within 60 s | It fails if the node has entered its epoch |
| full-router-starves-the-record | Any early end of the receive was no result, and so was tried again. That included the bug itself | Only an expiry before the first progress is no result |
| page-cannot-widen-a-correction, page-drops-a-correction-that-has-not-replaced, page-confirmation-names-a-revoked-person | A failed command, through `jq -e`, as in the old texts | They `grep` |

These are less strict than they were, and stay so.

| Script | What it no longer checks | Where that is checked |
|---|---|---|
| record-node-on-a-pool-waits-for-its-own-lock | A shorter copy on a pool. The old script was right to fail: baton is at fault, and is not mended | In CI as an expected failure, by `record-node-on-a-pool-stops-at-a-shorter-copy`. `TestWhatIsAcknowledgedIsUnderTheStoresName` has shorter copies, but no pool |
| the same | That an idle node writes its database back in 8 s | That Go test, on fake time |
| hung-share-stops-the-page | The mark of silence within 6 s | `TestARunningRowLearnsItsTitleAndWhetherItsFolderAnswers` allows 4 s, on fake time |
| withdrawn-uploader-keeps-its-upload | The upload's end on record within 5 s | Nowhere. `TestAWithdrawalEndsAMembersUploadByALink` allows 30 s too, and the manual names no time |
| full-disk-silences-hooks, full-record-node-says-starting, partial-data-outlives-a-cancel-while-unmounted, fast-clock-keeps-a-removed-gateway | The result within 20, 20, 15 and 8 s. They allow about a minute | Nowhere. Their promises name no such time |

`hung-share-in-fstab-hangs-every-send` waits longer only between "right" and no result. The other changes are to setups, and leave the faults and the verdicts as they were.

`await` turns a step that never comes into no result, and the reading found no verdict behind it. No result fails the run at the third try. So a fault of baton's that only sometimes spoils a setup shows only as a line "tried again", as it did before.

Five drops were read beside their tests: `second-receive-deletes-under-the-first`, `single-withdrawals-lose-a-delivery`, `revoked-house-gets-a-new-link`, `update-overwrites-another-senders-folder` and `repair-passes-pieces-outside-the-regions`.
Each test has the script's trigger, and asserts the refusal or the result that the script took for right. The last restricts its delivery by volunteers, not by regions. The last but one writes the other sender's file by hand, and asserts the refusal but not that the file stays.

## Dropping scripts

Few commits or pages say that a test failed without its fix. A mutation of today's code would need each fix to be understood anew.
So each test ran on the product as it was just before its fix: the fix's commit, with every file that is no test or test kit taken from its parent. About 150 such builds took a minute each.
Where a test stopped at an earlier assertion than the script's, it ran again with assertions that go on. Each failure was then read beside the script and today's test.

A script went only if the test has its story and failed at its assertion. This shows that the test could fail then, and not that today's test can, though its text was read.
Some of the tests are below the commands: those of hooks' events, lists of recipients, symlinks, and two of leases. They have the script's inputs, but no processes.

Scripts that need mounts, kills, old builds or other users stay. So do 93 others in CI. Their tests have another story, need the fix's new functions to compile, or were not reached.
The slowest of those are `restore-undoes-a-move-and-says-healthy`, `withdrawn-group-drains-to-itself` and `admitted-though-one-volunteer-works-at-night`.

| Script | Its Go test | The fix | The test without it | Last commit with the script |
|---|---|---|---|---|
| absent-group-is-withdrawn-unwarned | `TestAGroupThatIsAwayIsNotTakenForDrained` | bb6c4288 | `withdraw` exits 0 | 369fe28e |
| add-does-not-let-a-link-back | `TestTheSendersLastWordOnAPersonCounts` | 3ee279f5 | North's receive exits 3 | 369fe28e |
| add-restarts-a-links-time-limit | `TestALinkThatIsAddedAgainLapsesOnTimeAndPassesOnItsWholeLimit` | 6d2af211 | its end moves by 20 s | 369fe28e |
| added-during-a-correction-is-left-out | `TestEditsOfAVersionSpeakOfACorrectionThatIsUnderWay` | 37746850 | neither command names Carol | 1ccba270 |
| again-cancels-an-upload-of-the-same-sizes | `TestAgainLeavesAnUploadWhoseFilesHaveOtherBytesOfTheSameSize` | bb41cc7e | the first upload is cancelled | 369fe28e |
| again-cancels-the-earlier-upload | `TestAgainLeavesAnUploadThatWasBegunWithoutIt` | 2c8a760f | the first upload is cancelled | 369fe28e |
| again-finishes-the-upload-with-the-added | `TestAgainLeavesAnUploadThatWasBegunWithoutIt` | 2c8a760f | the first upload is handed off | 369fe28e |
| cancel-keeps-what-a-correction-cut | `TestAVersionThatIsMostlyCutIsDeletedAtItsCancel` | 5f37d0c5 | the correction borrows | 369fe28e |
| capitals-hide-a-link-from-revoke | `TestARevokedHouseStaysOutInEveryForm` | 3ee279f5 | `north` stands | 369fe28e |
| changed-source-forgets-the-longer-term | `TestARerunKeepsTheTermsOfAnUploadWhoseSourceChangedUnderIt` | 56fb6f36 | two days in place of 30 | 369fe28e |
| changes-lose-a-names-bytes | `TestWhatCommandsSayOfLocalFiles` | 100960d3 | both names are the same | 1ccba270 |
| copied-excluded-file-is-sent | `TestACorrectionDoesNotSendACopyOfWhatWasLeftOut` | e0051807 | the send exits 0 | 369fe28e |
| correction-is-handed-off-though-lost | `TestALossOfBorrowedLotsDuringTheUploadIsFoundBeforeTheHandoff` | d5fc5a39 | the send exits 1 | 369fe28e |
| correction-never-gives-up-its-loan | `TestRerunsShareTheWaitForBorrowedLots` | d5fc5a39 | the rerun exits 75 | 369fe28e |
| correction-of-several-paths-fails | `TestACorrectionOfSeveralPathsGoesToTheEarlierRecipients` | 10990651 | the correction fails | 369fe28e |
| corrections-regions-drop-the-volunteers | `TestACorrectionInheritsEachListOfHoldersByItself` | 72f41d79 | the volunteers are dropped | 369fe28e |
| cut-file-stays-for-good-after-check | `TestACutFileThatCouldNotBeProvedGoesAfterACheck` | 761a29ad | the cut frame stays | 369fe28e |
| deputy-hears-nothing-of-her-own-delivery | `TestADeputysWatchTellsOfADeliveryToWhichSheIsAdded` | 1612294c | no `untrusted` | 369fe28e |
| deputy-remove-misses-carried-over | `TestADeputysAdditionStaysHersInLaterVersions` | 37746850 | the removal does not name Erin | 369fe28e |
| deputys-group-brings-back-the-revoked | `TestTheSendersLastWordOnAPersonCounts` | 3ee279f5 | the group's `add` exits 0 | 369fe28e |
| deputys-removal-revokes-the-senders-links | `TestACorrectionShutsOutNobodyElse` | fbd86b6b | North is revoked | 369fe28e |
| displaced-hook-loses-events-in-a-new-folder | `TestADisplacedHookMissesNothing` | 14dd9400 | the hook is told nothing in the new folder | 369fe28e |
| doctor-passes-a-restored-withdrawn-relay | `TestDoctorFailsAWithdrawnRelayAtRest` | cb07b98b | `doctor` exits 0 | 1ccba270 |
| end-of-hours-drops-the-limits-reserve | `TestARelayThatLeavesForItsHoursKeepsEnoughOfItsMonthToHandOn` | c5bc5421 | Bob's receive fails | 369fe28e |
| event-text-holds-a-strangers-words | `TestAnEventsTextHasOnlyTheUsersOwnNames` | 1612294c | the text has the other's name | 369fe28e |
| excluded-symlink-is-followed-below-an-alias | `TestWhatIsExcludedIsKnownByAnyPathToIt` | 7f259321 | the file is read | 369fe28e |
| failed-invite-uses-up-an-invite-keys-places | `TestAFailedInviteUsesUpNoPlaces` | 3cf3444e | the next invite exits 2 | 369fe28e |
| finished-download-holds-the-data | `TestAFinishedDownloadHoldsNoData` | 1a58e7e7 | the data is not released | 566c6bf0 |
| finished-drain-is-never-told | `TestARerunOfADrainTellsOfItsEndUntilTheRelayRunsAgain` | c9db7e70 | the rerun exits 1 | 369fe28e |
| followed-link-sends-an-excluded-folder | `TestAFollowedLinkDoesNotBringBackAFolderThatIsExcludedByName` | 83c714b1 | the file is read | 369fe28e |
| followed-link-sends-an-excluded-symlinks-folder | `TestNoSymlinkIsFollowedThroughWhatIsExcluded` | 38e2d7b8 | the file is read in both cases | 369fe28e |
| fork-of-an-excluded-path-is-sent | `TestExclusionsHoldForForksAndAfterARerun` | a239c875 | the fork is sent | 369fe28e |
| former-deputys-add-still-pardons | `TestTheSendersLastWordOnAPersonCounts` | 3ee279f5 | the send to Bob exits 0 | 369fe28e |
| former-deputys-link-is-inherited | `TestTheSendersLastWordOnAPersonCounts` | 3ee279f5 | the send exits 0 | 1ccba270 |
| gateway-refuses-a-guests-correction | `TestAGuestGetsACorrectionAfterItsLinksDeliveryIsReleased` | a2d4c207 | the receive fails | 369fe28e |
| going-back-in-another-home-omits-the-check | `TestGoingBackInAnotherHomePointsToCheck` | 0524f412 | the hint has no `check` | 369fe28e |
| going-back-past-a-missed-version-destroys-an-edit | `TestGoingBackPastAMissedVersionKeepsAnEdit` | 2f7276d2 | the receive exits 0 | 369fe28e |
| group-brings-back-two-revoked | `TestNothingButANameUndoesARevocation` | 37746850 | both are back | 1ccba270 |
| growing-folder-is-sent-in-part | `TestAFolderThatGrowsAfterItsLastReadIsNotHandedOff` | d5fc5a39 | the send exits 0 | 369fe28e |
| handoff-overrides-the-corrections-own-expire | `TestACorrectionFollowsALongerTermOfTheReplacedVersionUntilItsHandoff` | c66d3da1 | 30 days in place of two | 1ccba270 |
| handoff-undoes-a-deputys-add | `TestACorrectionShutsOutNobodyElse` | fbd86b6b | Bob is revoked | 369fe28e |
| hard-link-stops-an-unchanged-correction | `TestAFileThatWasSentDoesNotCountAsLeftOut` | c88b2fc9 | the send exits 2 | 369fe28e |
| hash-list-lands-in-a-followed-folder | `TestAHashListInAFollowedFolderIsRefused` | 83c714b1 | the send exits 0 | 369fe28e |
| hopeless-send-takes-its-upload-link | `TestASendThatNoGatewayMayCarryLeavesItsUploadLinkUnused` | ed7193ab | the second send fails | 369fe28e |
| house-cannot-cancel-after-makers-withdrawal | `TestAHouseCancelsAfterTheMakersWithdrawalUnlessItIsWithdrawnToo` | 39f9f18e | `cancel` exits 1 | 369fe28e |
| inherited-links-cannot-be-protected | `TestFlagsProtectInheritedLinks` | 3ee279f5 | the send exits 2 | 369fe28e |
| inherited-pattern-that-still-matches-sends-moved-files | `TestAnInheritedPatternDoesNotMissFilesThatHaveMoved` | f321db67 | the send exits 0 when one of two folders has moved | 59829cda |
| invites-lists-what-a-changed-key-has-voided | `TestAnInviteBeyondItsKeysNewLimitsIsListedAsClosed` | 9003ce31 | it is not listed as closed | 1ccba270 |
| last-part-signs-with-a-partial-hash-list | `TestThePartThatCompletesAFolderListsAllOfIt` | 58c44ed3 | the list has 1 file of 41 | 369fe28e |
| leaver-who-used-a-link-takes-the-team | `TestAHouseWithOtherMembersOutlastsItsLinksOwner` | 448daceb | Erin's receive exits 3 | 1ccba270 |
| leavers-earlier-link-stays-open-unsaid | `TestAHouseWithOtherMembersOutlastsItsLinksOwner` | 8c1a558f | no word of version 1 | 1ccba270 |
| link-use-undoes-a-revocation | `TestNothingButANameUndoesARevocation` | 37746850 | Bob is an heir, as North | 1ccba270 |
| list-with-a-stale-id-passes-the-name-check | `TestAnOldIDIsRefusedHoweverTheListSpellsItsName` | f14a46eb | each spelling passes | 369fe28e |
| lone-expiry-blocks-a-lenders-edits | `TestNoRecordNodeSignsALendersExpiryAlone` | 91044590 | `add` exits 75 | 369fe28e |
| look-by-hand-in-a-new-folder-hides-events | `TestAMovedHookHearsOfATryInItsNewFolder` | cb7755ae | the hook misses the try's events | 369fe28e |
| look-passes-pieces-outside-the-regions | `TestNoPieceOfARestrictedDeliveryPassesAMiddleRelay` | 49e46514 | the list passes a middle relay | 369fe28e |
| monthly-limit-chokes-a-middle-relay | `TestAMiddleRelayPassesOnWhatItsMonthCanSpare` | 008287c6 | no download ends | 369fe28e |
| moved-gateway-carries-a-restricted-delivery | `TestAGatewayThatHasMovedCarriesNoRestrictedDelivery` | 49e46514 | the receive exits 0 | 369fe28e |
| named-link-loses-its-passphrase | `TestACorrectionIsNoMoreOpenThanWhatItReplaces` | 37746850 | the link has no passphrase | 369fe28e |
| network-status-exits-0-with-no-relay | `TestANetworkWithNoRelayLeftStaysUnhealthyOnceItsDeliveriesAreLost` | 2abcc86f | the status exits 0 | 369fe28e |
| network-status-overlooks-a-lost-correction | `TestTheOperatorCountsACorrectionWhoseBorrowedLotsAreLost` | 6957eb88 | it counts one of two | 369fe28e |
| new-folder-reuses-an-events-id | `TestASecondArrivalHasANewIDInAnotherFolderToo` | a239c875 | two arrivals have one id | 369fe28e |
| new-invite-key-signs-a-dead-invite | `TestANewInviteKeyRepeatsNoNameOfItsNamesake` | 12126ace | `invite` exits 0 | 369fe28e |
| new-key-signs-an-unseen-gateway | `TestANewRootKeySignsNoListThatItsFolderTookUnseen` | a30c3b12 | it signs at once | 369fe28e |
| night-relays-rest-with-the-only-copies | `TestRelaysThatRestTogetherLeaveACopyOfEveryLot` | 6a04aa7e | 56 of 70 lots have a copy that stays | 369fe28e |
| old-drain-lets-a-working-relay-be-withdrawn | `TestAnOldDrainThatTwoRecordNodesRememberDoesNotCount` | 025de48f | `withdraw` exits 0 | 369fe28e |
| one-recipient-spends-a-relays-month | `TestOneRecipientCannotSpendARelaysMonth` | 25f2218e | Bob is never refused for the others' sake | 369fe28e |
| other-capitals-keep-a-house-barred | `TestACorrectionShutsOutNobodyElse` | fbd86b6b | the house is no heir | 369fe28e |
| part-of-changes-only-bars-the-rest | `TestAPartOfTheChangesReplacesNothing` | 14ee11d7 | the part is not refused | 369fe28e |
| plain-send-names-a-revoked-team | `TestARevokedHouseStaysOutInEveryForm` | 90d6da19 | the send exits 0 | 1ccba270 |
| quota-refusal-cancels-the-upload | `TestASendThatCanNeverFitItsQuotaChangesNothing` | 336611a9 | the upload is cancelled | 369fe28e |
| quota-refusal-uses-the-upload-link | `TestASendThatCanNeverFitItsQuotaChangesNothing` | 336611a9 | the link is in use | 369fe28e |
| received-event-omits-that-it-is-replaced | `TestReceivedTellsOfACorrectionThatCameDuringTheDownload` | a239c875 | no `replaced_by` | 369fe28e |
| record-nodes-forget-a-drain | `TestRecordNodesLearnOfADrainThatTheyHaveMissed` | 12126ace | `withdraw` exits 2 | 369fe28e |
| record-set-drops-the-draft | `TestASettingKeepsTheDraftOfANewRecordNode` | cd3077d0 | the draft is replaced | 369fe28e |
| refusal-advises-a-check-that-cannot-work | `TestARefusalNamesTheVersionThatTheUserSignedFor` | 761a29ad | the hint names another version | 369fe28e |
| renamed-excluded-folder-is-sent | `TestACorrectionDoesNotSendWhatWasLeftOutUnderANewName` | 309b958a | the send exits 0 | 369fe28e |
| renamed-part-sends-what-was-left-out | `TestAPatternWithASlashIsInheritedOnlyForTheSamePaths` | fbd86b6b | the send with another name of a part exits 0 | 369fe28e |
| repair-passes-pieces-outside-the-regions | `TestNoPieceOfARestrictedDeliveryPassesAMiddleRelay` | 49e46514 | six lots pass a middle relay | 369fe28e |
| repeated-revoke-bars-nobody | `TestTheSendersLastWordOnAPersonCounts` | 3ee279f5 | Bob is an heir | 369fe28e |
| rerun-drops-a-pattern-for-the-correction | `TestExclusionsHoldForForksAndAfterARerun` | 60be5044 | the correction exits 0 | 1ccba270 |
| rerun-makes-a-correction-forget-its-patterns | `TestExclusionsHoldForForksAndAfterARerun` | a239c875 | the correction exits 2 | 1ccba270 |
| restart-misses-the-replaced-versions-longer-term | `TestACorrectionFollowsALongerTermOfTheReplacedVersionUntilItsHandoff` | c4ad7810 | two days in place of 30, also when it starts again | 369fe28e |
| restarted-correction-forgets-its-terms | `TestARestartKeepsTheTermsOfItsAttempt` | 74d75fb2 | three days in place of 30 | 369fe28e |
| resumed-again-settles-nothing | `TestAResumedAgainNamesTheAddedAndSettlesARevocation` | 541ba3f3 | the later send exits 1 | 1ccba270 |
| revoke-takes-the-team-of-another-name | `TestARevocationSparesATeamThatHasAnotherNameOfThePerson` | 37746850 | Carol's receive fails | 369fe28e |
| revoked-house-gets-a-new-link | `TestAHouseIsItsNameAsALinkAndAsATeam` | 37746850 | the send exits 0 | 369fe28e |
| revoked-house-returns-as-a-team | `TestARevokedHouseStaysOutInEveryForm` | 3ee279f5 | the send exits 0 | 369fe28e |
| revoked-team-keeps-its-newcomer | `TestARevokedHouseStaysOutInEveryForm` | 3ee279f5 | `Sound` stands | 369fe28e |
| revoking-a-leaver-bars-the-readmitted-team | `TestATeamOutlastsItsLastMember` | 4c719561 | the team is no heir | 1ccba270 |
| revoking-a-leaver-revokes-the-successor | `TestATeamOutlastsItsLastMember` | d9525f3d | Dave's receive fails | 369fe28e |
| same-name-package-sends-what-was-left-out | `TestAPatternWithASlashIsInheritedOnlyForTheSamePaths` | fbd86b6b | the send with a second path under its name exits 0 | 369fe28e |
| second-edit-drops-whom-the-first-added | `TestWhomAnEditAddedIsNotDroppedInSilence` | a2894d2b | Carol's receive exits 3 | 369fe28e |
| second-folder-keeps-a-cut-scene | `TestWhatAPartBroughtDoesNotSaveACutFile` | 761a29ad | the cut frame stays | 369fe28e |
| second-lowered-relay-keeps-its-excess | `TestLoweredRelaysShareTheOnlySpareOne` | 0e96d624 | a relay stays above its capacity | 369fe28e |
| second-outage-has-the-first-ones-id | `TestAnOutageHasItsOwnIDAndEndsInAnyFolder` | 1612294c | two outages have one id | 369fe28e |
| second-receive-deletes-under-the-first | `TestAReceiveHasALeaseBeforeItHasTheFileList` | 2c768c64 | the slow receive exits 3 | 369fe28e |
| second-revocation-of-a-team-has-no-event | `TestEachRevocationOfATeamHasAnEvent` | a239c875 | no second `revoked` | 369fe28e |
| second-signer-shown-with-old-version | `TestEverySignerOfATeamIsShownWithThatVersion` | 15a8b257 | one signer lacks version 2 | 369fe28e |
| send-after-all-includes-whom-it-did-not-name | `TestSendAfterAllIsOnlyForThoseWhomTheRowNamed` | a2894d2b | the send is done | 369fe28e |
| sent-watch-begun-offline-hides-an-expiry | `TestASendersWatchThatBeginsOfflineTellsWhatHappensLater` | 14dd9400 | no `expired` | 369fe28e |
| shorter-keep-ends-a-running-lease | `TestNoOrderOfShorterTermsReleasesUnderALease` | f185713d | 125 of 749 orders release the data | 59829cda |
| single-withdrawals-lose-a-delivery | `TestNoSingleRelayIsWithdrawnBeforeItHasDrained` | 026398f8 | `withdraw` exits 0 | 369fe28e |
| spare-key-gives-volunteers-names-twice | `TestTheSpareKeyGivesNoVolunteersNameTwice` | 8af55b3b | the numbers begin again | 1ccba270 |
| spare-key-signs-old-gateways | `TestANewRootKeySignsNoStaleListOfGateways` | 0b9f85af | the removed gateway is back | 1ccba270 |
| stopped-download-is-deleted-before-30-minutes | `TestALeaseCoversTheProgressSinceItsLastRenewal` | f185713d | the data is due too soon | 59829cda |
| third-version-sends-moved-files | `TestAnInheritedPatternDoesNotMissFilesThatHaveMoved` | f158c589 | the send exits 0 | 1ccba270 |
| twin-corrections-draw-no-warning | `TestOfTwoCorrectionsThatEndTogetherOneWarns` | 7e296b66 | neither warns | 369fe28e |
| unsheddable-lots-leave-a-delivery-short | `TestCopiesThatNobodyHasRoomForGoOnCounting` | 2ed12c84 | fewer than 3 copies count | 369fe28e |
| unused-link-cannot-go-back-a-version | `TestAnUnusedLinkCanGoBackAVersion` | 0524f412 | the receive fails | 369fe28e |
| update-overwrites-another-senders-folder | `TestAnUpdateJudgesAFolderByItsFiles` | 14ee11d7 | the update of the other folder exits 0 | 369fe28e |
| upload-link-advises-a-widening-that-nobody-can-make | `TestNobodyIsToldToWidenWhatAnUploadLinkRestricts` | 26c48dcf | the hint names no new link | 369fe28e |
| upload-link-for-a-misspelt-region-is-open | `TestALinkForARegionWithNoRelayDrawsAWarning` | 336611a9 | no warning | 369fe28e |
| watch-begun-offline-hides-an-expiry | `TestAWatchThatBeginsOfflineTellsOfAnExpiry` | 18dd0a40 | no `ended` | 369fe28e |
| withdraw-never-uses-a-gateway | `TestAnOperatorWithdrawsThroughAGateway` | c92750ca | `withdraw` exits 75 | 369fe28e |
| withdrawn-colleague-spoils-an-upload-link | `TestAWithdrawnColleagueIsLeftOutOfAnUpload` | bc531d3f | the send fails | 369fe28e |
| withdrawn-deputys-link-expires-the-delivery | `TestADeliveryWaitsForTheLinkOfAWithdrawnDeputy` | 39f9f18e | no word of the link, and the delivery ends | 369fe28e |

## A third reading

A model that wrote none of it read the six stricter scripts, and the two that are back in CI. It ran none of them.

- All six are at least as strict as before. The two log lines that the new checks look for are those that a relay and a record node write today. If either is reworded, its check passes silently, and the older check of the exit code remains.
- `router-stalls-receive` again fetches the file list through the router. In about one draw of 30 it stands still for up to 15 s of its 20, so a busy machine can still fail it. That would be baton's fault.
- The shorter copy on a pool runs in CI, but passes with any verdict, since it is listed as open. Only a setup that fails three times fails the run.
