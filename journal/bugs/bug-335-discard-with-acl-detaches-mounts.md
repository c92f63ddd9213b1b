# Bug 335: a discarded `chmod` of a directory with an ACL detaches mounts

Status: fixed.

An independent tester (a model) found it while testing the fix of bug 311. A discarded `chmod 750` detached a tmpfs
beneath the directory, and broke a bind mount and a socket. 0.2.0 does not.

Any difference between two ACLs or owners counted as a grant. `grants_to_more_users` now decides exactly whether some
user with some groups gains a permission, and only a gain of the right to search or list revokes a subtree.

`tests/reproducers/permissions/discarded_chmod_with_acl_detaches_mounts.py` passes.
`PosixAcl.ComparisonAgreesWithTheChecksOfAllIdentities` compares that function with an enumeration. There is no cost.
