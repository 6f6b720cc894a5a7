# One withdrawn colleague spoiled an upload link
- Rows: C7
- Scripts: withdrawn-colleague-spoils-an-upload-link
- Tests: TestAWithdrawnColleagueIsLeftOutOfAnUpload
- State: mended
- Cost: a send by a link looks each of its recipients up twice more

Models that tested links and the operator's tools found it. `requests` called the link open. The house's send claimed it and exited 2, with advice that only the colleague could follow.

The send needed the keys of everyone in the link's team, and the nodes voted for the handoff only if all were named.

The send now leaves out a colleague who is withdrawn or has never joined, and says so. The nodes excuse exactly those, so a house still can't leave out anyone who could receive. `request` refuses such a colleague in a new link.
Calling the link dead would have passed the script too, but one signer is enough, and the others can still sign.
