# With old relays, a link's receive with a short timeout never succeeded
- Rows: D7
- Scripts: link-never-received-on-old-relays
- Tests: TestALinkWorksAtOnceWithRelaysThatAreNotUpgraded, TestAShortTimeoutOutlastsTheTrialOfALink
- State: mended
- Cost: a link is used without a trial of its folder sooner: at once if no relay gives the file list and one is older, and otherwise after half of a `--timeout` below two minutes

A model that tested upgrades found it. With new record nodes and relays of commit b613c1b, `receive LINK --timeout 20s` exited 75 however often it was repeated.

**Cause.** Before it uses a link, a receive fetches the file list to try the folder. It gave relays that answer without the list a whole minute, anew in each run. It did so even if they said that they don't know the call.

**Fix.** That answer now ends the trial once every relay has been asked. This alone satisfied the script, but left the same trap for relays that have lost the list. So the wait also takes at most half of the command's timeout, which leaves the other half to the download.
A machine that reaches no relay still never uses the link.
