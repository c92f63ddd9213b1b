# Bug 3324: On a restricted mount, `read` of a 0644 file gives `EACCES` or a short count

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `read_beside_read_write_descriptor_gives_eacces.py` (9 of 9 files in 3 runs, 9 s each; control 0 of 3). Promises: "only a forbidden call fails", "the table of permitted actions", "calls behave as on ext4". No fault.
- Some process of the mount still has the file open with `O_RDWR`, from before a `chmod` or `chown` took the write permission. Every reader, even through a new `O_RDONLY` descriptor, then fails if the download takes a few round trips: 12 MiB at 100 Mbit/s, or 130 KB with `--rtt=0ms`. A `pread` that starts in cached pages returns a short count instead. Bug 3034 (root's `O_RDWR` open succeeds) should give such a descriptor without any `chmod`; not run.
- Cause (read; it fits the dependence on the link): `prepare_fill` (src/fuse/coherence/reads.cpp) tolerates the denial of `reserve_pages`, but the denied exclusive need stays in `state_.lease_needs`. While `read_data` waits for blocks, `request_leases` asks for it again, and `wait_for_retry` (src/client/operation/operation_attempt.cpp) returns that exact denial as the result of the read.
- Fix: remove the needs of a tolerated denial from the attempt, or skip the reservation when the leased mode already forbids writing.

## Fix

`reserve_pages` fails before it needs a lease if the leased mode already forbids the write.

## Tests

`tests/reproducers/history/read_beside_read_write_descriptor_gives_eacces.py`

## Cost

None is known.
