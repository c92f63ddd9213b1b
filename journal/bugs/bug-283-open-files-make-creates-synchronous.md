# Bug 283: creates become synchronous once open O_RDWR files fill the metadata cache

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

With about 6,000 written files open at `memory_limit=64MiB`, the rate fell from 650 to 5 files per second.

## Cause

An object with a page reservation was neither packed nor evicted, so those objects displaced all others.

## Fix

The cache keeps the reservations in a table of their own, and packs their objects like any other. Such a file
takes about 100 bytes more than a closed one.

## Failed attempts

The memory governor released all reservations through one `write_back_ranges` call. The script then did not
end within 300 s.

## Tests

`tests/reproducers/mount/open_read_write_files_make_creates_synchronous.py` stalled near 5,800 files on a busy
machine. It now created all 7,000 in under 9 s on a busy machine.

## Cost

None.
