# Bug 3507: an append beside mapped stores still rarely overwrites a saved record

Status: open.

Found by a run of `test.sh`, in the script of [bug 3007](bug-3007-unidentified-append-beside-store-overwrites-records.md), after the fix of [bug 3500](bug-3500-write-back-saves-misplaced-append.md).

## Symptom

Two mounts append through `O_RDWR` with the `write` of i386, while other processes store to mappings of the log and read it. One fsynced record kept 17,984 of its 20,000 bytes.
It was the 99th of its writer, in the fifth round. That variant passed in the two earlier runs of `test.sh` with that fix.

## Cause

Unknown, and no fix was tried yet. The mappings had faulted long before, so it is not the first fault of bug 3500. The loss at 395c1682, through `io_submit`, may have had this cause too.

Left to try: log each relocated WRITE whose announcement was not marked as misplaced, and each write-back that follows `forget_misplaced_data`.

## Tests

`tests/reproducers/leads/unidentified_append_beside_store_overwrites_records.py`, with and without `--32-bit`. Both are now a `race`, with unchanged workloads. The variant `--short` must still pass.
