# Bug 3063: damaged table block stalls reads of other files

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One damaged table block of the leader stalled reads of intact files for 9 s per GiB.

## Cause

A block of a recent table can span most keys. Reads in that interval wait for its repair, which proceeds in key order, and the leader kept its term meanwhile.

## Fix

A member counts as impaired once it has had a damaged interval of several keys for half a second, so it hands over.

## Tests

`tests/reproducers/core/damaged_table_block_stalls_reads_of_other_files.py`.

## Cost

Reads still wait if no other replica is intact.
