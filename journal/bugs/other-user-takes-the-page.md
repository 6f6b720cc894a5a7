# Another local user could be first to use the page's address
- Rows: K8
- Scripts: other-user-takes-the-page, clicked-address-shows-its-key
- Tests: its scripts
- State: mended
- Cost: a browser or tunnel of another user, other than root or whoever logged in or called `sudo`, can't sign in; on macOS the address is that of a file, and a tunnel needs `--json`

The model that built the page [knew of it](../web-page.md#signing-in). A terminal puts a clicked address on a command line, and whoever read it there and signed in first could read and write files as the user.

**Cause.** The key alone bought a session.

**Fix.** A sign-in is taken only from a socket that the kernel lists as the owner's. Both tables are read, since an IPv6 socket can call an IPv4 address. A socket that is closed shows as root's, and one that is not found is refused, except under WSL.
Windows shows a command line only to its user and to administrators.

Where the system names no socket's owner, as on macOS, the command prints the address of a private file that leads to the page, so no command line has the key.
Linux with `/proc` hidden runs the same code, which is how the script tests it, with Chromium. It has not run on macOS.

**Rejected.** A code to type in, apart from the address, would serve every system. But it changes the sign-in for everybody, and the address in `--json` would still have the key.
