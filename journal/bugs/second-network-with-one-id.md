# A second network with the same id got into a home
- Rows: B7 of the list at bb3da490
- Scripts: none
- Tests: TestAHomeHasOneNetworkForEachID, TestAnInviteOfAnotherNetworkWithTheSameIDLeavesAGuestsNetwork
- State: mended
- Cost: the first file with an id wins. If a copy's link comes first, the real network needs another home

One model gave the lead from the code, and another showed it with a copy of the operator's key and file that had a new record node. One link of the copy made `--on ID` ambiguous for good. Its invite replaced a guest's network, and her waiting correction was in no inbox. Her receipt on the copy was also accepted by the real network's record, offline.

**Cause.** A home told networks apart by the hash of their files. `join`, `--on` and signatures go by the id, which anyone can put in a file.

**Fix.** `Network.Is` compares the first epoch's hash, which covers the id and the record nodes' keys. A link of another network with a known id is refused before anything is written, under a lock. `join` never replaces a guest's file by another network's.

**Beyond the prototype.** The tester's patch of 21 lines refused every new file with a known id. That also refused the links of a network whose operator had only edited its name, which had worked. Such a link now leads to the network that the home has. A home in which bb3da490 has made such an annex keeps it, and `--on` names the two folders.

**Not taken.** Signatures that name the first epoch's hash would also protect a user who copies one key into two homes. That takes a new format.
