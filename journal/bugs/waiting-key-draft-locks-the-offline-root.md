# While a draft with a new key waits, the offline root can remove no gateway, and the advised step changes nothing
- Rows: none (found after bb3da490)
- Scripts: waiting-key-draft-locks-the-offline-root
- Tests: none
- State: open
- Cost: none

A model found it as a tester, and this is its note.

**Harm:** plain use that worked is stuck, with wrong advice. A stolen gateway can't be removed, and no invite signed, for as long as the approvals take, or for good if the draft is given up. **Takes:** an offline root key and `change --new-key`. **Last release:** right (exit 0), so this is a regression.
**Promises:** O12, GW8. The changelog and design/operating.md say that such a folder needs `network update` with a node's file, and "until then it exits 75".

**Steps.** Offline, `network change --new-key`. The draft waits. `network update RECORD/identity/network.json --dir root` exits 0. Then `network gateways --remove` and `network invite` exit 75, with the hint to run that same `network update`. With the draft approved first (`CONTROL=1`) both work.

**Cause.** `Authority.CheckCurrent` (`role/authority/authority.go`) passes only if nodes answered or the draft's root is in force. `takeUp` (`cli/operate/change.go`) leaves no note that the epoch is still the old one. journal/bugs/offline-folder-out-of-date.md accepts this for invites, but the hint and the two pages promise otherwise, and none names a way out.

**Fix.** At least say so: "if the draft still waits, finish it, or replace it with `network change --instead`". Or let `invite` and `gateways` take `--network FILE` as `change` does, which vouches for that one run.
