# A slow paste spilled a link into the shell
- Rows: B10
- Scripts: slow-paste-spills-the-link-into-the-shell
- Tests: TestAPasteEndsAtTheUsersEnter, TestAPasteThatArrivesLineByLineIsReadToItsEnd
- State: mended
- Cost: the prompt ends 0.3 s after Enter

Found by a model that typed baton's own message into `receive -`, a line every 10 ms. The prompt ended at the message's empty second line, and the shell ran the rest, showing the unused link.

The prompt took any read that held only a line end for the user's Enter. It now ends only if no further key comes within 0.3 s, also after a whole link, so a mail's signature is swallowed too.

The first idea was a timer beside a read. A terminal's read can't be ended, so the read that was left over would have taken the start of the link's passphrase. The prompt therefore waits, and then asks the system whether keys are there.
