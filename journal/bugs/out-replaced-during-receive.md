# A receive signed for a path at which the package never was
- Rows: new
- Scripts: out-replaced-during-receive
- Tests: its scripts
- State: mended
- Cost: none

A model that tested receiving mounted a drive on `--out` during a download. Renaming the folder, or pointing a link elsewhere, did the same. The receive signed, exited 0, and gave a path with nothing at it.

The plan for the move looked by path, and the move used the folder that was opened at the start. The commit now fails with exit code 5 unless both are still one folder, before it reads the files back and again just before the move. The partial data stays where it is.
