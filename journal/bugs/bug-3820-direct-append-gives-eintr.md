# Bug 3820: an append with `O_DIRECT` fails with `EINTR`

Status: fixed.

Found by an independent tester (a model). Version 0.4.0 does not have it.

## Symptom

Two mounts append through `O_APPEND | O_DIRECT`. On a mount with a follower that splices or maps the log, about 110 of 200 appends failed with `EINTR`.

## Cause

Such a handle is cached, because `fcntl` can remove `O_DIRECT`. So the daemon refused its append at an outdated size, as if it would copy into pages.

## Fix

An append whose descriptor has `O_DIRECT` is admitted. The descriptor of an asynchronous call is unknown, so that is admitted if each cached handle of the file was opened with the flag.
Reads and write-backs still wait for its WRITE, because the kernel uses the page cache if it cannot drop a page. For the same reason it is still refused beside a mapping that may be writable.

A reviewer (a model) suspected that the first version, which admitted it there too, reverted stores. It lost none of about 1,000 in two runs. [Bug 3823](bug-3823-store-equal-to-relocated-append-lost.md) has that mechanism.

## Tests

`tests/reproducers/data/direct_append_gives_eintr.py`, also with `--mapping` and `--aio`

## Cost

If `fcntl` has removed the flag before an asynchronous append, a mapping or splice can show that append as in [bug 3222](bug-3222-first-fault-shows-misplaced-append.md).
An append with `O_DIRECT` can still get `EINTR` beside such a mapping, or if its caller maps the file. So can an asynchronous one while its mount also has the file open with plain `O_RDWR`.
