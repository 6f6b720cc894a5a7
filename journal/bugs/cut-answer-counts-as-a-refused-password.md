# A mail server's cut answer counted as a refused password
- Rows: new
- Scripts: cut-answer-counts-as-a-refused-password
- Tests: TestACutAnswerIsJudgedByItsFirstDigit
- State: mended
- Cost: none

A model found it while it tested mail. It came after 9f0f77b, with the pause for refused passwords. A server that died within the code of its answer barred a right password for 15 minutes, since the library calls that a protocol error.

A cut answer is now judged by its first digit. Not every protocol error may pass: a cut 535 is a failed login, and a port that speaks no SMTP needs a person. A whole code with no text bars no password unless it is a refusal, but the mail counts as failed, since a server may always answer so.
