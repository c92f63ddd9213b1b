# Bug 341: a restore gets no leader if a server was revoked after the backup

Status: open.

An independent tester (a model) found it while testing the fix of bug 43. `admin status` omits the cause, and offers
`declare-lost` for running servers. 0.2.0 cannot revoke a server.

The cause, read from the code: the revocation file refuses a member of the restored map.

No fix has been attempted yet. `tests/reproducers/operator/restore_with_revoked_server_hangs.py` is an expected failure.
