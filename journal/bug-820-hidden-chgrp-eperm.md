# Bug 820: a hidden caller gets a false `EPERM` from a change to its supplementary group

Status: open.

Found by an independent tester (a model).

## Symptom

With the daemon in its own PID namespace, an owner's `chown` to one of its supplementary groups failed with `EPERM`.
That happened after another mount's `chmod`, and for `fchown` also after the caller's own change of the ACL.
[Processes](../docs/processes.md#what-the-daemon-reads-from-proc) promises a restart of such a call, or `ESTALE` without a path.

## Cause

By the code, `set_attributes` repeats the kernel's check while `has_access_changed` holds. `Caller::check_changes` takes
unknown groups for no membership, whereas `check_access` returns `make_unconfirmed_error`.

## Attempts

None was made.

## Tests

`tests/reproducers/permissions/hidden_group_member_cannot_change_group.py` is an expected failure.
