# Bug 335: a discarded `chmod` of a directory with an ACL detaches mounts

Status: open.

An independent tester (a model) found it while testing the fix of bug 311. A discarded `chmod 750` detached a tmpfs
beneath the directory, and broke a bind mount and a socket. 0.2.0 does not.

The cause, read from the code: `may_grant_more` treats any difference between ACLs as a grant. The fix of bug 31 stays,
because that leak is worse.

No fix has been attempted yet. `tests/reproducers/permissions/discarded_chmod_with_acl_detaches_mounts.py` is an
expected failure.
