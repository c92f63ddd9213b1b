# Bug 3624: a call passes a closed ancestor after `EACCES` for an ACL

Status: fixed.

Found by an independent tester (a model), in the fixes of bugs 3503 and 3620. 0.4.0 has it.

## Symptom

An owner repeatedly closed a directory, loosened a file beneath it or set a secret attribute, undid that, and opened the directory again. Other users read up to 700 secrets in 10 s, if an inode on the path had group bits.

## Cause

The kernel requests the ACL of such an inode. The check of a restarted call refused that request with `EACCES`, and then recorded the caller as checked. `fuse_permission` takes `EACCES` for an outdated mode, and repeats
its requests without a new walk. No later request was checked.

## Fix

A caller counts as checked only after a success or `ESTALE`.

With only that, the owner's mount still gave a secret in 1 of 24 runs. Two more races follow from the code, and neither was traced:

- The kernel can ignore a reply that denies search, and check the former mode. See [bug 3626](bug-3626-ignored-reply-lets-walk-pass.md).
- A thread can be preempted before and after the kernel reads a mode that existed only while the path was closed. An OPEN now repeats that check if an ancestor was recently closed or moved; see bugs 3802 and 3803.

## Tests

`ClosedAncestor.ARefusedAclRequestIsNoCheck` in the kernel model is deterministic.

`tests/reproducers/permissions/open_passes_closed_ancestor_after_acl_error.py`, also with `--remote`

`tests/reproducers/permissions/getxattr_reads_value_set_while_closed.py`

## Cost

For 10 to 20 s after such a change, an `open` by another user than root can read `/proc` for the groups of its caller.
