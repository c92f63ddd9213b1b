# Bug 367: a cut office blocks a file that it has only read

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Another office could not read a file that was open with `O_RDWR`, and idle for 40 s.

## Cause

No sweep lowered the lease of a file with reserved pages, because the kernel would have to drop them.

## Fix

Such a lease now becomes shared like any other, once no page has been filled for 30 s. Its pages are written back
and dropped, and the next fill takes an edge-backed lease again.

## Failed attempts

The first version kept the pages, and ended only the edge backing. By the code, a later store was then discarded in a
cut if another office merely listed the file.

## Tests

`tests/reproducers/sharing/cut_office_blocks_file_that_it_only_read.py` showed the bug for the tester, and
passed with the fix (one run).

## Cost

A read-write mapping of another session's file that is only read must fault its pages in again every 30 s. For a
file that the session created, that starts after 5 minutes without a mutation.
