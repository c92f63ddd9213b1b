# Bug 11: a direct read into a mapping loses pages

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

Data that `read` had put into a shared mapping was missing after `msync`.

## Cause

The kernel pins the buffer before the READ, and an invalidation drops pinned pages.

## Fix

The daemon finds the parts of the buffer that map files of its mount, and stores the data there itself
before the reply.

If the buffer maps a file of another mount, the daemon copies the data into the reader's memory until a
read of that memory shows it.

## Tests

`tests/reproducers/programs/known_direct_read_into_mapping_lost.py` passed in 1 of 1 runs. A
deterministic case with `preadv` in `tests/cluster/test_page_cache_races.py` fails on 0.2.0 and passes
now.

Its case with another mount failed before that copy existed.

## Cost

Each direct read inspects its caller on another thread.

## Failed attempts

Finding the buffer of an asynchronous read in the submission queue. That keeps completed entries, so the
daemon stored data in unrelated files (bugs 376 and 384) or refused right reads (bug 377).

Making `O_RDWR` descriptors of traceable openers direct. It fixed bugs 25 and 66 for them, but exposed
their reads to this bug (bugs 378 and 383), and caused bugs 385 and 387. Both changes were undone.

Failing an asynchronous read with `EIO` only if a submission names a mapping whose pages were dropped
meanwhile. Completed entries still refused right reads (bug 577), so that was undone too.

Waiting for the pins before a recall; see [bug 584](bug-584-process-vm-writev-into-mapping.md#failed-attempt).

## What remains

A source on another type of file system, an asynchronous read, and an untraceable caller. No request names
their buffer, and `invalidate_complete_folio2` removes a page whatever its reference count. Expected
failures in `tests/cluster/test_page_cache_races.py` show the last two.
