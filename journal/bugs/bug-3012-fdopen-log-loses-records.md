# Bug 3012: fdopen log loses records

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A shared log that is written through `fdopen(fd, "a")` loses a third of its lines to `EINTR`, and `fclose` succeeds. No fault.
Extends 66.

## Cause

A cached append at an outdated size was refused with `EINTR` if any other thread had filled a page of the file. stdio drops the data of a failed write.

## Fix

A `read` begins with a GETATTR, which waits for such an append. So the daemon inspects the thread of each fill, and refuses the append only in these cases:

- Another thread has filled a page from a page fault or an unknown call, or from a splice through a handle that is still open.
- The caller maps the file.
- Another thread has read the file, and it has a further `O_RDWR` handle that has not appended. A mapping of that handle may so far have used only the pages of those reads.

## Tests

`tests/reproducers/programs/fdopen_log_loses_records.py`, also with `--spliced`

## Cost

While a file has an `O_RDWR` handle, each fill waits for an inspection on another thread, until a page fault has been seen.

## Failed attempt

The first version inspected only the first fill of each thread. A reviewer (a model) found that a thread could read and then map the file, and a record was lost.
`unidentified_append_beside_store_overwrites_records.py --32-bit --short` and `PageCacheRace.AMappingOfAThreadThatHasAlsoReadDoesNotShowAMisplacedAppend` cover that.
It also exempted writes below a page from the third case, which let the first store of another process reach the copy.

## What remains

Those cases are the limit of [bug 66](bug-066-cached-append-at-old-offset.md). See also [bug 3222](bug-3222-first-fault-shows-misplaced-append.md).
