# Bug 543: a dead mount's rename and `chown` never reach their watchers

Status: fixed.

Found by an independent tester (a model).

## Symptom

After the recovery of a mount, `getcwd` on a healthy one kept the old path, and `fchmod` the old owner.

## Cause

Only the writer's call requested the update of an owner or a name. A leader change could likewise lose the update of a size.

## Fix

A shard records each such change of a watched object until the watchers have answered. It sends the remaining updates, 16
at a time, once the writer's session has ended. A restricted writer may also request a recorded update after it has lost
its lease.

A call that never returned waits for nobody, so its update completes a few round trips after the session's end;
see bug 597.

## Tests

`tests/reproducers/faults/recovered_rename_skips_watchers.py` was an expected failure, and passes.
`Watch.GetsTheChangeOfAnEndedWriterAcrossTerms` adds leader changes.

## Cost

A new record of format version 3, written and erased for each such change. Objects without watchers have none.
