# Revoking an overruled newcomer exited 0 and barred nobody
- Rows: none; caused by the fix in 7d0c4e71
- Scripts: revoking-an-overruled-newcomer-late-bars-nobody, old-revoke-of-an-overruled-newcomer-bars-nobody (open)
- Tests: none; only the scripts
- State: partly: commit 9f0f77b still does it
- Cost: none

Found by two models that tested that fix. An overruled newcomer has no access, and is no longer barred. On an ended delivery `revoke` took her for revoked already, and a later send reached her. It now fails there, as it does for any recipient.

Commit 9f0f77b knows no overruled lines, so its `revoke` writes nothing for her. No fix was tried.
