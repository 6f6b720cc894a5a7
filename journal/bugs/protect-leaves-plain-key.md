# `key protect` left the plain key behind a symbolic link
- Rows: none
- Scripts: none
- Tests: TestWhatARecipientKeepsBesideThePackage
- State: mended
- Cost: none

A model repeated it from a lead. The protected key was renamed over the link. It is now written at the link's target.
