# Bug 595: calls beside another mount's exchange detach the mounts beneath both directories

Status: open.

Found by an independent tester (a model).

## Symptom

Several processes used two directories while another mount exchanged them, and a tmpfs beneath each was unmounted.

## Cause

That of bug 500. By the code, the daemon protects no lookup that arrives after it has answered its own lookup of the new name,
although the kernel may have sent it for the old dentry. That is not confirmed.

## Attempts

Holding those lookups too caused bug 586, because a request does not show whether it revalidates a dentry.

## Tests

`tests/reproducers/programs/calls_during_remote_exchange_detach_mounts.py` is an expected failure, and a race.

## Limit

See [bug 500](bug-500-lookup-during-rename-detaches-mounts.md#limit).
