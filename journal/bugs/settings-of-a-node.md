# A change of a relay's settings was lost, or cut off its commands
- Rows: B17
- Scripts: none
- Tests: TestADrainEndsThoughItsRelayIsNotAsItWas, TestNoSettingOfARelayIsLostInSilence
- State: mended
- Cost: none

**Found** by models that tested the operator's tools. Each `set` read the settings and wrote all of them back with no lock, as did a relay that took its seat. All now go through `nodedir.Edit`.

After `set --addr` the commands called the running relay at the port of its next start. An edit of a running node now notes where it may still be, and they try those too.
