# Bug 3623: an `open` with `O_PATH` reaches a file that was created beneath a closed ancestor

Status: fixed.

Found by a developer (a model), with a variant of the script of [bug 3620](bug-3620-open-reads-secret-deleted-while-closed.md). 0.4.0 has it.

## Symptom

Another mount closed a directory and created a file beneath it. A user whose walk had passed that directory got an `O_PATH` descriptor of the file, and read it through `/proc/self/fd`. It showed in 4 of 6 runs of 10 s.

## Cause

That call sends no request after its last lookup. The lookup was answered from another process's dentry, or was a revalidation, whose check is left to the next request.

## Fix

Beneath a [possibly closed ancestor](bug-3503-walk-behind-other-lookup-passes-closed-ancestor.md), entries get no timeout either, so the walk sends its own LOOKUP. If its kernel stack shows the last name of such a call, that LOOKUP is always checked.
A revalidation is refused if the object's last entry reply came after the change. The kernel then sends a new LOOKUP, which restarts the call. Bugs 3801, 3804 and 3806 correct this fix.

## Tests

`tests/reproducers/permissions/open_reads_secret_deleted_while_closed.py --path-descriptor`

## Cost

For 10 to 20 s after such a change, each name beneath the directory also takes one LOOKUP. A refused revalidation unhashes its dentry, and gives `ENOMEM` if mounts are beneath it.
