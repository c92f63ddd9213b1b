# Bug 834: `admin export` reads the holes of a fragmented file

Status: fixed.

Found by an independent tester (a model).

## Symptom

A file of 1 TiB with 256 short extents did not export in 30 s, and delayed all later files.

## Cause

A status lists only the 64 longest holes. The export read the others as data, 1 MiB at a time.

## Fix

After a chunk of zeros, the export asks the shard which blocks it stores, in ranges that grow to 2 GiB. The existing
request for cache keys answers that, so the protocol is unchanged. The file must have the expected version before and
after the request. If the request fails, the export reads the next chunk as before.

## Tests

`tests/reproducers/operator/export_reads_holes_of_fragmented_file.py` failed before the fix, and passes.

## Cost

One round trip per 2 GiB of unlisted holes. A larger range could make the shard visit millions of short blocks in one
task. After the first chunk of zeros, the shard reads each block of the file twice.
