# Bug 561: a write from a mapping of its file on a second mount hangs

Status: fixed.

Found by an independent tester (a model).

## Cause

The fault in the buffer recalled the lease, and the recall waited for the write. It checked for a stall only
while its own mount held a request.

## Fix

After 2 s it checks in any case.

## Tests

`tests/reproducers/programs/write_from_mapping_of_second_mount_hangs.py`.

## Cost

Each such fault takes over 2 s. An append whose buffer on another file system stalls for that long beside a
recall can return a short count.
