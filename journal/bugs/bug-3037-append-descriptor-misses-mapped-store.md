# Bug 3037: append descriptor misses mapped store

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1, a read through an `"a+"` descriptor misses the mount's own mapped stores. No fault or race.

## Cause

The handle was direct, and Linux 6.1 writes no dirty page back before a direct read.

## Fix

Before Linux 6.6, the daemon writes the file's dirty pages back before it answers a READ through a direct handle. That drops no page.

## Cost

On those kernels, such a read takes a [local write-back](bug-3241-write-back-breaks-file-lease.md) while the file is also open with `O_RDWR` and has cached pages.

## Failed attempt

That of [bug 3313](bug-3313-read-beside-fork-returns-no-data.md).

## Tests

`tests/reproducers/kernels/append_descriptor_misses_mapped_store.py`
