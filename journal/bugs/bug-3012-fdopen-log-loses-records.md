# Bug 3012: fdopen log loses records

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A shared log that is written through `fdopen(fd, "a")` loses a third of its lines to `EINTR`, and `fclose` succeeds. No fault.
Extends 66.

## Cause

A cached append at an outdated size was refused with `EINTR` if any other thread had filled a page of the file. stdio drops the data of a failed write.

## Fix

A `read` begins with a GETATTR, which waits for such an append. So the daemon inspects the first fill of each thread, and refuses the append only in these cases:

- Another thread has filled a page from a page fault, a splice or an unknown call, through a handle that is still open.
- The caller maps the file.
- Another thread has read the file, it has a further `O_RDWR` handle, and the write is not known to be shorter than a page. A page that the write fills completely is valid before
  its WRITE, so a mapping could store to it without any fill.

## Tests

`tests/reproducers/programs/fdopen_log_loses_records.py`, also with `--spliced`

## Cost

The first fill of each thread waits for one inspection, while the file has an `O_RDWR` handle.

## What remains

Those cases are the limit of [bug 66](bug-066-cached-append-at-old-offset.md). A thread that has so far only used `read`, or pages that others filled, and first calls
`sendfile` or faults during such an append, can see its record at the old end.
