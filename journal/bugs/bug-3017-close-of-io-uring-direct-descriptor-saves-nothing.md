# Bug 3017: close of io uring direct descriptor saves nothing

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

The close of an io_uring direct descriptor saves nothing.

## Cause

The kernel drops an entry of a ring's file table without FLUSH, and RELEASE follows the return.

## Fix

A change by a worker of io_uring is pending until it is saved, as with `sync=always`, if its handle may have no ordinary descriptor. That is a handle that a worker has opened,
one with `O_NONBLOCK`, which io_uring adds when it opens in the submitting thread, and one that has had a FLUSH. Creation and `O_TRUNC` by a worker save too.

## Tests

`tests/reproducers/faults/close_of_io_uring_direct_descriptor_saves_nothing.py`

`tests/reproducers/faults/changes_through_io_uring_file_table_are_not_saved.py`

## Cost

Each `open` for writing reads `/proc/PID/stat`. A file that io_uring opens as an ordinary descriptor also saves at each write through the ring, because no request tells the two apart.

## What remains

The close of such an entry sends nothing, so it does not save other mutations that follow the last change of its file; see [bug 3662](bug-3662-direct-descriptor-close-loses-rename.md).
