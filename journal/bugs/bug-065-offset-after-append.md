# Bug 65: a descriptor's offset is wrong after an append

Status: a limit of FUSE.

Found by an independent tester (a model).

## Symptom

`lseek(SEEK_CUR)` pointed into another mount's record, even under `flock`.

## Cause

The kernel takes the offset from its own size before any request, and a reply holds only a count.

## Fix

A lock on a writable descriptor returns once the kernel's size is current.

A returned append of another mount has updated the kernel's size. An append at an outdated offset raises
that size to its real end, so the next one is right.

A later write at the wrong offset of that descriptor fails with `ESTALE`, unless it appends or has its own
offset. It had overwritten the other mount's record.

## Tests

`tests/reproducers/programs/known_offset_wrong_after_append.py` passed in 2 of 2 runs.

`test_offset_after_an_append_is_the_end_of_its_record` covers the next append.

`test_write_at_the_wrong_offset_of_an_append_is_refused` covers that error.

## Cost

Such a lock call takes the file's lease, and so waits for an unreachable writer; see bug 305.

A deliberate write at exactly that offset also fails if it follows `lseek`, uses io_uring or is untraceable.

## What remains

An append during which another mount appends. `generic_write_checks` sets the offset before any request,
and the kernel adds only the count of the reply. Failing the call would refuse ordinary logging from two
mounts. A case of that test is an expected failure.

## Kernel source (6.12.124)

`generic_write_checks_count` (fs/read_write.c) sets `ki_pos` from `i_size`. `fuse_direct_write_iter` sends no request before it, and
`fuse_direct_io` adds only the count in the reply. `fuse_cache_write_iter` requests the size only with `writeback_cache`, where the kernel ignores it.
