# Bug 902: calls stall on a set-user-ID file to which two mounts append

Status: fixed.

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

## Resolution

A log line in `probe_stall` showed one state in 6 of 7 stalls: a drain waited for the return of an append, and the GETXATTR of an `fchown` waited
for that drain. The return is observed through the inode's lock, which `chown_common` held. Only the probe ended the cycle, after 1 or 2 s.

`confirm_owner` now reports that its call holds the lock, which ends the earlier resize. The longest call fell from 2.3 and 2.6 s to 0.75, 0.43 and 0.66 s,
at a load average above 100. The script now counts `fuse.resize_stalled` instead of seconds: 4 with 0.3.0, and 0 with the fix.
