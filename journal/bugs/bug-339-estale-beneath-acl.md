# Bug 339: `open` gives `ESTALE` beside a harmless `chmod -R` of ancestors with ACLs

Status: fixed.

An independent tester (a model) found it while testing the fix of bug 313. A `chmod -R g+w` on another mount is enough.
0.2.0 does not fail.

The daemon kept only a hash of a directory's former ACL, and took any change of it for a loss of access. It now keeps the
ACL, and evaluates both states for the caller.

`tests/reproducers/permissions/open_beneath_ancestor_with_acl_gives_estale.py` passes.

The cost is one copy of the ACL of each directory that the kernel knows.
