# Bug 3988: `getxattr` gives `ESTALE` beside another mount's repeated replacements

Status: open. No fix was tried. Release 0.4.0 does not have it.

Found by an independent tester (a model).

## Symptom

Another mount renames a new file over one name every 10 ms, at a round trip of 5 ms. About one in ten calls of `getxattr` for a `user.` attribute gives `ESTALE`, in 20 of 20 runs. `stat` and `open` succeed.

## Cause

Read, not traced. Since the fix of [bug 3027](bug-3027-waiting-open-reaches-file-moved-out-of-reach.md), a call that would return a value of a file that has lost its name restarts, because that value may have been set out of the caller's reach.
A second replacement during the restart reaches the program, as in limit 72. [Bug 3334](bug-3334-local-replacement-gives-estale.md) avoids that only for local changes, whose former attributes the daemon knows.

## Tests

`tests/reproducers/permissions/getxattr_beside_remote_replacements_gives_estale.py` is an expected failure, and a race.
