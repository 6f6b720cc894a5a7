# A relay took its unmounted lots for none
- Rows: new, like A8
- Scripts: late-second-drive-is-refused, restore-bars-a-moved-store, set-store-takes-half-a-move, lots-folder-unmounted, linked-lots-drive-unmounted, other-relays-lots-disk-passes, disk-unmounted-when-a-rest-ends, shift-begins-without-lots-disk, restore-forgets-the-lots-disk, doctor-looks-at-the-wrong-disk, late-drive-is-never-read, restore-takes-the-earlier-store, first-move-takes-an-earlier-copy, slow-copy-takes-the-latest-stamp
- Tests: TestALinkToNothingDoesNotPassForAStore, TestARelayThatFindsNoneOfItsLotsDoesNotStart, TestARunningRelayWaitsForTheDriveOfItsLots, TestADriveThatIsDueOnTheWayToTheLotsMustBeMounted, TestACopyWithALotCutShortIsRefused, TestRestoringADamagedMarkerGivesUpNoDisk, TestLotsThatAStoreLacksShowAndHoldUpADrain, TestADrainEndsOnceItsMissingLotsAreAccountedFor, TestMendingAMarkerOrRestoringABackupGivesUpNoLot, TestTheLotsOfAnotherRelayDoNotPassForItsOwn, TestPowerCutAtEveryOperationOnTheLedger
- State: mended: the relay lists its signed lots beside its key
- Cost: one synced append for each batch of signings; a relay whose folder takes no writes takes no lots; one on an old disk with none of its lots needs `relay restore`

[A list of signed lots](../signed-lots.md) has replaced the second marker, the mount notes and the tokens that this page describes.

A model that read the storage code left this as a lead. With a drive mounted on `store/lots`, the store's marker is on another disk. Without the drive the relay started empty, and a drain said "safe to delete its folder" with the only copy on that drive.

A running relay now puts a marker on that disk too, and notes beside the first that it must be there. It also measures the free space there, and not beside the marker.
The first fix only asked whether `lots/` was on another disk than the store. A tester linked it to a bare mount point on a third, which passed. The second did not read the marker, so another relay's drive passed.

## Other ways to the same end

The first three were leads from reading, and a model that tested the operator's steps found the rest. All were shown on real processes.

| Bug | Cause | Fix |
|---|---|---|
| Without its drive at the end of a rest, a relay ran empty, or exited | Only the start of the process looked at the markers | Each shift does, and the relay rests until they are there |
| `restore` took another relay's drive, and that relay then refused it | A foreign marker counted as none | It is refused, also by a relay that never had such a drive |
| A link to nothing at `lots` passed for an empty folder, and at `store` gave "file exists" | Absent and dangling look alike | The link is named, and counts as a missing disk |
| `restore --from` marked a new store before the lots' drive was back | The backup noted only a store that lies apart | It notes such lots too |
| The folder beneath a new disk passed for the store | Every store that was ever marked stayed valid | The relay notes its store's mount point, in the store and in `identity/` |
| A drive that was read-only or full from the first start was never missed | It took no marker, so nothing was noted | The note is made anyway, and then asks only for a disk other than the store's |
| `doctor` measured the store's disk | | It measures that of the lots |

The first check of the mount point refused an old copy of the store on the right disk, which a fault run found. A store on the noted mount now passes.

Record nodes note no mount point. One that starts on an earlier store catches up from its peers, as after a restore.

A model that tried these fixes found three more. A relay that started at rest noted no disk, and a store on a full or read-only drive was never noted. Both now are.
The third was a store that had been copied from a drive to the folder beneath it. The markers hold only the mount point's path, so that copy passed for any later drive there.

The first idea was a random token for each disk. But a copy takes the token along, and a store that was moved on purpose must start. Only its age tells the one from the other.
So the relay stamps its lots with a new token at each start, and within 10 s of any change, and notes it in `identity/`. On another mount, only the latest stamp passes.
A copy that is made while the relay runs still passes if the machine crashes within those 10 s. The stamp has a goroutine of its own, since a write that hangs ahead of the probe would hide a stalled disk.

A lead from reading was true as well: `restore` for a damaged marker also gave up the lots' disk if that was not mounted. It now writes the marker alone, and then names the missing disk.

Models that tested the operator's steps and the stamp found these. Their scripts are their tests.

| Bug | Cause | Fix |
|---|---|---|
| A drive that was mounted after the start was never read, and a drain ended | The lots are listed once | The shift ends when their disk changes, and a drain looks before it ends |
| After `restore --from`, the store beneath the drive passed | No backup had `store-mount` | It has |
| An earlier copy passed behind a bind mount, or on a former drive | A disk was known by its mount point | On Linux, also by its file system's id. That can change with a mount, so it counts only where the token differs |
| A slow copy had the last token and not the last lots | An unchanged folder got no new stamp at the stop | It always does |
| The only store was refused after the system disk had been full. The stamp caused this | The lots' token was written before its note | The note comes first, with both tokens |
| `set --store` took an earlier copy of a store that had never been on another disk | Such lots have no stamp | It compares the two folders' lots |

That last copy still passes if it is mounted over the first store. Stamping every relay's lots would mend it. That was not tried, since it changes what every relay writes, and there was no time to test that.

A model that tried those fixes found these.

| Bug | Cause | Fix |
|---|---|---|
| Lots that were moved to a second drive, which mounted late, were refused for good, and a drain ended beside them | The bare mount point was stamped, in place of the only good token. The drain took a store that fails its check for unchanged | A folder with neither a known stamp nor a lot is not stamped. A drain waits while lots show on a disk that was not listed. One whose disk is gone still ends |
| After `restore --from`, `set --store` refused a store that had moved since the backup. Backing up `store-mount` caused this | The backup's note named the first drive | With no stamp noted, `set --store` takes the store's own note if that is true |
| `set --store` took a store that lacked lots | It compared while the relay still wrote, only names, and not at all once `mv` had taken the marker | It refuses a running node, compares sizes, and compares with a folder that has no marker |
