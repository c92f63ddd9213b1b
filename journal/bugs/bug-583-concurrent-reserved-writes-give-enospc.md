# Bug 583: concurrent writes within reservations fail with `ENOSPC`

Status: fixed.

Found by an independent tester (a model).

## Symptom

On a full file system, 32 of 64 writes through `O_RDWR` failed.

## Cause

An unreleased fix of bug 125 limited the extensions that rely on the overdraft to 1 MiB of last blocks per session.

## Fix

That limit was removed.

## Tests

`tests/reproducers/programs/concurrent_reserved_writes_give_enospc.py` failed for the tester, and passes now.

## Cost

Each such file has one page without space. By the code, stores into those pages of more than about 500 files can exceed
the session's credit, and are then discarded with an error. That was not tried.
