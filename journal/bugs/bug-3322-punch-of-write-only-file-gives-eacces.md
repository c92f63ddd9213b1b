# Bug 3322: A hole punch of a write-only file gives `EACCES` on a restricted mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `punch_of_write_only_file_gives_eacces.py`. Promises: "the table of permitted actions", "calls behave as on ext4".
- The credential may write the file, and the descriptor is a new `O_WRONLY` one. Some process of the mount still has an `O_RDWR` descriptor from before the read permission was removed.
- Cause (read): `prepare_punch` (src/fuse/coherence/allocations.cpp) returns the error of `read_data`, which it calls only to preserve mapped pages.
- Fix: skip that download if the credential may not read; no page can be filled then.

## Fix

`prepare_punch` keeps no content if the credential may not read the file.

## Tests

`tests/reproducers/history/punch_of_write_only_file_gives_eacces.py`

## Cost

A store that races with such a punch cannot get the previous content of its page. It was not measured.
