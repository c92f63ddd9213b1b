# Bug 565: a recall waits for the write-back of an unrelated file

Status: fixed.

Found by an independent tester (a model).

## Symptom

The read of a one-page file waited for the upload of 60 MiB of stores to another mapping.

## Cause

All write-backs shared one queue, and one file could occupy its four running slots.

## Fix

Each file has its own queue, and the files take turns. A file starts no further request while 256 KiB of its
own are running. The last MiB of the memory is for requests of up to 64 KiB.

## Tests

`tests/reproducers/data/recall_waits_for_write_back_of_other_file.py` showed the bug for the tester. With the fix
the read took 3.5 s, in one run.

## Cost

Running write-backs can take 5 MiB instead of 4.
