# A run by hand in a new folder hid its events from the hook
- Rows: new
- Scripts: look-by-hand-in-a-new-folder-hides-events
- Tests: TestAMovedHookHearsOfATryInItsNewFolder
- State: mended
- Cost: a hook's first run in a folder reads the log once more for each of its earlier folders

A model found it while it tested `watch`, hooks and backups. An outbox keeps events only for the hooks that it has seen. A try without the hook in a new folder therefore used them up.

A hook that is new to an outbox now gets what was posted there since its own last event elsewhere, if a watch with the same senders and hooks had another folder before this one was first used. That covers a try with another program too.

We first meant to keep events for every kind of hook that any folder of the home has. A hook added to an old watch would then have got all of its past, only because an unrelated watch has one.
