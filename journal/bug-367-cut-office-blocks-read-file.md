# Bug 367: a cut office blocks a file that it has only read

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Another office could not read a file that was open with `O_RDWR`, and idle for 40 s.

## Cause

No sweep lowered the lease of a file with reserved pages, because the kernel would have to drop them.

## Fix

Such a lease now loses its edge backing when others become shared, but stays exclusive.

## Tests

`tests/reproducers/sharing/cut_office_blocks_file_that_it_only_read.py` showed the bug for the tester, and
passed with the fix (one run).

## Cost

A later store to a cached page is saved in the datacenter. A cut discards it if another office uses the file
meanwhile.
