# Bug 659: deletions beneath large ACLs lose saved data

Status: fixed.

Found by an independent tester (a model).

## Symptom

After 1,000 unlinks beneath 30 closed directories with ACLs of 500 entries, `fsync` succeeded and the daemon aborted.
The recovery rejected the epoch, so the saved data of an unrelated file was lost.

## Cause

Each orphan carries up to 128 KiB of `former_ancestors`. They were added after its record had been measured, and the
measurement omitted them. So the epoch was not sealed at 1 MiB, and exceeded the 48 MiB that can be decompressed.

## Fix

The size of a record includes its former ancestors, and is measured again after they are added. They thus count toward
the epoch and the mount's memory limit. The other fields of variable size were counted already.

## Tests

`tests/reproducers/core/deletion_beneath_large_acls_loses_saved_files.py` fails without the fix and passes with it.

## Cost

Such deletions make more epochs, and can wait for a commit at the memory limit.
