# Bug 339: `open` gives `ESTALE` beside a harmless `chmod -R` of ancestors with ACLs

Status: open.

An independent tester (a model) found it while testing the fix of bug 313. A `chmod -R g+w` on another mount is enough.
0.2.0 does not fail.

The cause, read from the code: `may_have_searched` treats any change of an ACL as a loss of access. The fix of bug 33
stays, because that leak is worse.

No fix has been attempted yet. `tests/reproducers/permissions/open_beneath_ancestor_with_acl_gives_estale.py` is an
expected failure.
