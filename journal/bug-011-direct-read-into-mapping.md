# Bug 11: a direct read into a mapping loses pages

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

Data that `read` had put into a shared mapping was missing after `msync`.

## Cause

The kernel pins the buffer before the READ, and an invalidation drops pinned pages.

## Fix

The daemon finds the parts of the buffer that map files of its mount, and stores the data there itself
before the reply.

## Tests

`tests/reproducers/programs/known_direct_read_into_mapping_lost.py` passed in 1 of 1 runs. A
deterministic case with `preadv` in `tests/cluster/test_page_cache_races.py` fails on 0.2.0 and passes
now.

## Cost

While any file of the mount is open with `O_RDWR` and has had pages, each direct read parses the caller's
mappings.

## What remains

A source on another mount or file system, an asynchronous read, and an untraceable caller. The daemon of
the mapping does not learn of their buffers. An expected failure in the same file shows the first case.
