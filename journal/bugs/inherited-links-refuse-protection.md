# Inherited links could not be given a passphrase or a time limit
- Rows: new
- Scripts: inherited-links-cannot-be-protected
- Tests: TestFlagsProtectInheritedLinks
- State: mended
- Cost: none

A model that tested corrections found it. `--link-passphrase` exited 2 unless the command named a link, because the flags were checked before the links were inherited. A send that inherits its recipients may now have them.
