# Bug 77: a repeated `import` damaged the earlier copy

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

A name that had become a hard link gave its old content to the other name. A file that shrank while it
was read lost its copy.

## Cause

The old inode of the first name was accepted for all names. The old copy was removed before the source
was read.

## Fix

A copy is reused only if all names share it already. A replacement is written under a temporary name,
which derives from the final one, and renamed once it is whole.

## Tests

`tests/reproducers/operator/import_damages_earlier_copy.py` passes (one run). Three of the four cases of
`test_repeated_import_follows_regrouped_hard_links` in `tests/cluster/test_import.py` fail on 0.2.0, and
all pass now.

## Cost

A replacement needs space for both copies. A file is copied again if it gains a name, also after an
interrupted import.
