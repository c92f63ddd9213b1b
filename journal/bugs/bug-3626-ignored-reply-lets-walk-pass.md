# Bug 3626: a walk passes an ancestor that is being closed

Status: fixed, except for [bug 3810](bug-3810-check-from-beneath-covers-next-walk.md). It was the remainder of [bug 3624](bug-3624-acl-error-lets-walk-pass-closed-ancestor.md).

Found by a developer (a model), with the script of that bug.

## Symptom

An owner repeatedly closes a directory, loosens a file beneath it, undoes that, and opens the directory again. Another user of that mount read the file in 2 of 24 runs.
In a run of `test.sh`, a user on another mount also read one secret attribute, among 95,000 calls.

## Causes

The daemon recorded a caller as checked while the kernel could still pass the ancestor by its former state. No later request of that caller was checked.

1. The kernel applies a local `chmod` or `rename` only when its thread runs. The kernel model shows that for both calls; it was not traced on a real mount.
2. After a recall, the kernel can ignore the closed mode in a LOOKUP reply. The permission check should then send a GETATTR. But `fuse_change_attributes_common` clears the invalid mask before
   it stores the timeout and the mode ([bug 537](bug-537-concurrent-stat-returns-old-time.md)). So while another thread applies its own reply, the former mode is valid again.

A trace of all requests showed the second twice, in 35 runs of the attribute script and a faster variant. After the invalidation, several LOOKUP replies with mode 0700 left within 200 µs. One of their threads
sent no GETATTR, and its next request was beneath the directory. The order of the stores comes from the kernel's source. Neither call returned the secret.

The script's judgement is right: after any error in its owner, the directory stays closed for as long as the secret is set. Delays of up to 500 ms in refreshes, and a single CPU, showed nothing in 20 runs.
The trace also showed [bug 3800](bug-3800-foreign-descriptor-exempts-call.md).

## Fix

1. The reply to a local change of a directory ends its checks, and none is recorded until the thread has applied that reply (see also bug 3809). A later request that needs such a check, or reads that directory, first waits for that thread.
2. While the kernel's copy of a directory is unconfirmed and may grant a lost search permission, its name gets no timeout, and a LOOKUP that finds it withdraws the caller's check. The GETATTR that confirms the mode restores it.

## Failed attempt

In commit a12bd63a, every reply that denied search left the caller unchecked. Calls without any race then gave `ESTALE` instead of `EACCES`, in seeds 3 and 4 of `tests/cluster/test_differential.py`.

## Tests

`ClosedAncestor` in `tests/kernel_model/closed_ancestor_test.cpp` shows each cause deterministically.

`tests/reproducers/permissions/open_passes_closed_ancestor_after_acl_error.py`, also with `--remote`, and `getxattr_reads_value_set_while_closed.py` race for them.

## Cost

After a local change of a directory's permissions or parent, the first such request of another thread waits until the changing thread has run.
