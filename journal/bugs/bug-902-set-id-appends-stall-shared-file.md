# Bug 902: calls stall on a set-user-ID file to which two mounts append

Status: open.

Found by an independent tester (a model).

## Symptom

Two processes on each of two mounts appended to one file through `O_RDWR`, read it, called `fchown`, and set its set-user-ID bit again.
With a round trip of 4 ms and no fault, single calls took up to 2.9 s, against 0.75 s without that bit. G48 bounds a recall to about 2 s,
but the duration of a single recall was not measured. A build before the fix of bug 843 also stalls.

## Cause

Unknown. The durations would fit drains that wait for `kProbeInterval`, because the holder of the inode's lock waits for a lease.

## Attempts

None, for lack of time.

## Tests

`tests/reproducers/programs/set_id_appends_stall_shared_file.py` limits each call to 1.5 s, so a busy machine can also fail it.
With either form of `fchown`, its load stalled in 6 of 6 runs, in 5 of 6 on the earlier build, and in 0 of 8 without the bit.
