# A half-updated folder lost its plan while it had another name
- Rows: none; found after the list at 9f0f77b
- Scripts: folder-set-aside-loses-its-plan
- Tests: TestAStoppedUpdateWaitsForAFolderThatIsSetAside
- State: mended
- Cost: each receive into that destination warns until the folder is back or the hidden folder is deleted

Found by a model that tested the fixes to updates. Bob renamed a half-updated folder, received another package beside it, and gave the folder its name back. The delivery had ended, so it stayed mixed.

Any receive dropped a plan whose folder was missing. Now the plan waits. It is dropped only when a package of that name is received there, or when the partial data is discarded.
