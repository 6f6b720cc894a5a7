# A package could pose as another's partial data
- Rows: A1
- Scripts: package-named-as-partial
- Tests: TestAPackageNamedLikePartialDataIsRefused, TestNoLinkInPartialDataIsFollowed, TestPartialDataGoesIntoNoOtherUsersFolder
- State: mended
- Cost: a package called `.baton-*.partial` can't be received, and root can't resume another user's download

Found by a model that tested the guards against hostile senders. Two plain receives into one folder overwrote the recipient's secret key.

**Cause.** The hidden folder's name is the same for every recipient, and whatever had that name was taken for baton's own.
Its lock, its ledger and the top of its tree were opened by path, so links there were followed. The owner was not checked
either, so another local user could make the folder first and read the plaintext; that was a lead, and a test now shows it.

**Fix.** Such a package is refused. Refusing is not enough, since an earlier release may have received one, and a package can hold
the name further down. So the folder is opened once as an `os.Root`, through which all of it is reached. It is refused if it is another user's or if
one of its fixed names is of the wrong kind, and a link in a folder's place in the tree is removed.

**Rejected.** Refusing the name at any depth: deliveries by earlier releases can hold a partial folder by accident, and could then never be signed for.
Comparing the owner with the process's user alone: FAT and many shares give all files one owner, so a new file is asked instead.
