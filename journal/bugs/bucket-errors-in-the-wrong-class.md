# A bucket's errors were repeated for ever, or were fatal though they pass
- Rows: D3 of the list at bb3da490
- Scripts: none
- Tests: TestAThrottleAndAWrongClockPass, TestARefusalInsideA200IsNotRepeated, TestATimeoutEndsAnOutageAtAJoin, TestLapsedKeysAreReadAgainFromTheirFile, TestKeysWhoseSourceFailsServeUntilTheirEnd, TestAProxysRefusalIsNotRepeated
- State: mended, except that a rerun can still take a killed run's late write for another program's, once
- Cost: a source of keys that fails for over five minutes now ends a transfer with 75

Two models found these from public reports, with a proxy before MinIO.

| Showed as | Cause | Fix |
|---|---|---|
| A throttle or a wrong clock gave exit 5 | baton's list was shorter than the SDK's | the SDK's own lists |
| A refusal inside a 200 was repeated for ever | the SDK calls it a 500 | the code counts before the status |
| `--timeout` never ended an outage at a join | its clock stood for all tries and pauses | it stands for one try, and not once a try has hung |
| A watch kept its expired keys; MinIO's lapsed keys gave exit 5 | the SDK reads its files once | the client reads the settings again when keys lapse |
| An ended login never exited | no status was taken for a lost answer | a failure to get keys is a class of its own |
| A wrong proxy password was tried without end | `net/http` asked for the tunnel | the nodes' dialer does |

The prototype reloaded the keys only between a watch's deliveries, and exited at the first failure of their source. That would end a transfer of hours for one failed call, five minutes before its keys did. So the last keys serve until their end.
A plain `http` endpoint is still asked through the proxy with no tunnel, since proxies seldom give one for such ports. A refusal there ends the command, but each request under way has tried the password.
