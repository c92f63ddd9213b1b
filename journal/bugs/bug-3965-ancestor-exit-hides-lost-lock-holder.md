# Bug 3965: a descendant of a lost lock's holder writes while an ancestor exits

Status: fixed.

Found by an independent tester (a model).

## Symptom

A descendant without the lock's descriptor repeated `mkdir` while the processes between it and the holder exited. Eight calls succeeded in 2,038 rounds.

## Cause

`read_parent_chain` ended silently at a parent that had been reaped since the read of its child. The caller then had neither the holder as an ancestor nor a record as an orphan.

## Fix

It reads the chain, with each session and process group, until two reads agree. After an exit, the child has another parent in the next read.

## Tests

`tests/reproducers/sharing/parent_exit_during_lost_lock_check.py` fixes the order, and fails without the fix.

## Cost

While a handle with a lost lock is open, each check reads the status of its caller's ancestors twice.
