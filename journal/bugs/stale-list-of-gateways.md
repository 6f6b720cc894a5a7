# A new root key signed a stale list of gateways
- Rows: B9
- Scripts: spare-key-signs-old-gateways
- Tests: TestANewRootKeySignsNoStaleListOfGateways
- State: mended. An offline folder that is given `--add` or `--remove` still changes the list that it has, and prints it
- Cost: a folder with a stale list runs `network gateways` twice

A model that tested the operator's tools found it. After a lost root key, the advised `network gateways` brought a removed gateway back and dropped the working one.

The folder took the nodes' list only if the present root key had signed it. Right after a change of key none has, so it signed its own old list, and the later epoch made that win.

A former key's list is now adopted if more than f nodes show it. With too few answers and no change asked for, nothing is signed.
The first idea was to sign the adopted list at once. But after a theft the later list may be the thief's. The program can't tell the two cases apart, so it shows the list and signs it only in a second run.
That missed the other ways in which a folder learns the list; see new-key-signs-an-unseen-list.md.
