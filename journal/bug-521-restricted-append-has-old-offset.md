# Bug 521: under a separate lock file, a write overwrites another mount's record

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

A mount called `fchmod` on a log and appended. A restricted mount then appended with `RWF_APPEND`, and its next `write`
overwrote the first record.

## Cause

The update carried no size, as in bug 397, so the append left the descriptor's offset behind the real end, as in bug 65.

## Fix

A lease on the file's own access key no longer withholds its committed size. The parents and the size come from one
committed record, so the check of that path is valid.

## What remains

The size is still late if the writer holds the access key of an ancestor, as after a `chmod` of the directory. That change
may be committed but not yet applied on its shard, so the path cannot be checked. No test shows this case.

## Tests

`tests/reproducers/programs/write_under_lock_file_overwrites_saved_record.py` passes.
