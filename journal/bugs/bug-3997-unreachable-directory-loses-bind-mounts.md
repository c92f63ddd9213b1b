# Bug 3997: a directory that leaves a credential's reach loses the bind mounts beneath it

Status: open. No fix was tried, and release 0.4.0 was not compared.

Found by an independent tester (a model).

## Symptom

Another mount exchanges a directory into a closed one and back, beside calls on its old path on a restricted mount. The bind mount beneath it was detached in 59 of 59 rounds, and in none of 31 if it stayed reachable.
After a move out of reach, `mkdir` of an existing subdirectory with a mount beneath it gives `ENOMEM` instead of `EACCES`.

## Cause

Read, not traced. `refuse_revalidation` lets the kernel drop the dentry if the servers deny the directory. `fail_lookup` turns the denial into `ENOMEM` to keep the mounts.

## Tests

None in `test.sh`. `race_calls_with_closing.py` is among the [unmerged changes](../unmerged-changes.md), in `tester-moved-directories`.
