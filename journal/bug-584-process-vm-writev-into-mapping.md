# Bug 584: data of `process_vm_writev` in a shared mapping is lost

Status: open.

Found by an independent tester (a model).

## Cause

That of [bug 11](bug-011-direct-read-into-mapping.md). The call pins its pages before it copies, and the
daemon drops them meanwhile, here for a local `SEEK_DATA`.

## Attempts

None was built. No request announces the pin or the copy, and the only notification that writes a page back
also drops it.

## Tests

`tests/reproducers/programs/process_vm_writev_into_mapping_lost.py` is an expected failure.

## Cost

That data is lost although `fsync` succeeds.
