# Bug 283: creates become synchronous once open O_RDWR files fill the metadata cache

Status: open.

## Found

An independent tester (a model). With about 6,000 written files open at `memory_limit=64MiB`, the rate fell from 650
to 5 files per second.

## Cause

An object with a page reservation is neither packed nor evicted, so each mutation starts a pushout.

## Failed attempts

The memory governor released all reservations through one `write_back_ranges` call. The script then did not end
within 300 s. By the code, a drain visits all its files again after each one completes.

## Next step

Pack an object whose reservation holds no space, with one flag. `ObjectCache::visit_reserved_inodes` must then find
those objects too.

## Tests

`tests/reproducers/mount/open_read_write_files_make_creates_synchronous.py` is an expected failure.

The bug depends on timing. On the same code, the script stalled near 5,800 files on a busy machine, and
once created all 7,000 in time on a less busy one. Its expected failure is therefore not strict.
