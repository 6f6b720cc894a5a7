# Revoking a team's last member on the page revoked the successor
- Rows: new
- Scripts: page-revokes-a-leavers-successor
- Tests: TestThePageRevokesATeamOnlyByItsName, TestAnEditRevokesATeamOnlyIfItDropsIt
- State: mended
- Cost: barring a team on the page takes one more tick

A model found it in a browser. [The command's fix](leaver-took-the-team.md) had missed the page, which posted the team's name whenever all its people were ticked. So revoking Bob also revoked Dave, who had his place in an unfinished correction.

The dialog now posts the people whom it shows. Posting only people would have left the page no way to bar a team, so the team has a box of its own. **Edit** had the same guess, and now names a team only if the form has dropped it.

The script needs Node.js, so it is in `long.txt`.
