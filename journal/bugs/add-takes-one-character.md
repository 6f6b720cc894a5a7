# `add` took one character of an id
- Rows: B10
- Scripts: none
- Tests: TestAnEditGivesTheFilesToThoseItNames
- State: mended
- Cost: none

A model that retried the journal's open points found it: `add 1 --to carol` gave Carol another film. `add` had been left out of the rule of eight
characters as an edit that can be undone, but a key that is collected can't be taken back. All edits now go through the one function that checks it.
