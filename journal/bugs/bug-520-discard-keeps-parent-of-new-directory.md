# Bug 520: a discard keeps the parent of a new directory reachable

Status: fixed.

An independent tester (a model) found it while testing the fix of bug 31. A user entered a directory that the lost epochs
had created and then moved, left it by `..`, and read a restored secret.

That fix revoked such ancestors only if an existing directory had been moved or loosened. It now does so for new ones too.

`tests/reproducers/permissions/discard_keeps_parent_of_new_directory.py` failed before and passes now.

The cost: a lost `chmod` that opens a new directory, as in `cp -a`, can also revoke its tree beneath a closed ancestor.
