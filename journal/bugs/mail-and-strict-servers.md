# Mail locked accounts, and failed with strict or odd servers
- Rows: E1
- Scripts: refused-mail-password-is-tried-on, mail-greets-with-a-bare-host-name, mail-4xx-at-ehlo-is-a-failure
- Tests: TestARefusedPasswordRestsAcrossRuns, TestMailSuitsStrictAndOddServers, TestARefusalIsJudgedByItsOwnCode
- State: mended. Only mocks were tried
- Cost: after a refusal, the same password rests for 15 minutes, even if the server's side is mended sooner

A model found these by comparing the code with RFC 5321, and showed them with mock servers. Sixteen waiting events made sixteen failed logins in 0.3 s.

The mail library's high-level client made choices that baton could not see. It greeted with the bare host name, fell back to HELO after a 451, sent NOOP, missed `auth` in small letters, knew three names for loopback, and kept only the last of several errors.
baton now runs the session with the library's SMTP client. It greets with its address unless the machine has a full name, judges each refusal by its own code, and sends domains in Punycode.

A refused password is noted in the home. Keeping it in memory, as first proposed, would not have helped a watch that cron starts each minute. The note's name has 16 bits of a hash, so a new password is tried at once and the note is of little use for guessing.
