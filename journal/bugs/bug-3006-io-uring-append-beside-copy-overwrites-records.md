# Bug 3006: io uring append beside copy overwrites records

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

io_uring appends overwrite another mount's fsynced records, with no fault, if the ring also writes that buffer elsewhere.

## Cause

A WRITE lacks the flags of its call. At an outdated size, the daemon took them from any entry of the submission queue whose buffer had the data. The kernel
releases an entry when it is submitted, so that could be another write. A call with an unknown number counted as one without flags.

## Fix

`read_write_flags` accepts only the registers of a known call, or a kernel stack that shows a call without flags, such as `vfs_write`. The entries of
an `io_submit` are arguments of the running call, and decide if all that name the file agree. Any other write at an outdated size fails with `ESTALE` before it has an
effect. With `O_APPEND` it appends; see [bug 3220](bug-3220-io-uring-no-append-write-is-appended.md).

The refusal takes the exclusive lease, and a recall waits for up to 50 ms for the repetition. Without that, one append beside another mount's continuous appends
was refused over 50 times in a row. With it, none of 160 needed more than 3 attempts.

## Tests

`tests/reproducers/leads/io_uring_append_beside_copy_overwrites_records.py`

`tests/reproducers/programs/unidentified_appends_make_progress.py`, also with `--unshared`

## Cost

Beside another mount's appends, an `RWF_APPEND` through io_uring now gives `ESTALE` even if its entry is intact: 94 of 200 in the first script. So does a write through io_uring at exactly
the previous end of the file. `polled_io_uring_append_overwrites.py` now repeats such a call, and requires each record exactly once.

## Failed attempts

No reply makes io_uring repeat a write: its worker ends the request after `EAGAIN` and after a short count.
