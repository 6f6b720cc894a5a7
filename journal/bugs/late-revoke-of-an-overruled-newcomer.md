# Revoking an overruled newcomer exited 0 and barred nobody
- Rows: none; caused by the fix in 7d0c4e71
- Scripts: old-revoke-of-an-overruled-newcomer-bars-nobody
- Tests: TestAnOverruledNewcomerChangesNoBarUntilRevoked
- State: mended; what 9f0f77b did not store is a limit
- Cost: none

Found by two models that tested that fix. An overruled newcomer has no access, and is no longer barred. On an ended delivery `revoke` took her for revoked already, and a later send reached her. It now fails there, as it does for any recipient.

Commit 9f0f77b knows no overruled lines, so its `revoke` writes nothing for her. No fix was tried.

[A removal now writes nothing in the sender's name](../removal-writes-nothing.md), so nobody is overruled any more. For a person whom f6dab36 overruled and 9f0f77b revoked, repeat the `revoke`.
