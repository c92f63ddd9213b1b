# Bug 3063: damaged table block stalls reads of other files

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One damaged table block of the leader stalls reads of intact files for 9 s per GiB.

## Tests

`tests/reproducers/core/damaged_table_block_stalls_reads_of_other_files.py`
