# Bug 3423: an idle, cut mount delays the removal of a directory that it has listed

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`rm -r`, `mv` or `chmod` of a directory that an idle, cut mount has listed waits 23.7 s. A change of its entries waits 3.1 s.

## Cause

The kernel sends no request when a directory becomes a working directory or is opened, and `getcwd` and `fchmod` use its dentry and owner without a timeout. So any cached directory may be in use,
and the release of its access key starts a watch. The coordinator cannot answer that recall for the mount (`revoke_idle_leases`).

## Options

None was built. A revocation without a watch would leave a working directory with an old path or owner after a cut of 5 s, although its session survives. A watch that the servers start makes the change wait for the same mount.
From Linux 6.18 on, pruning all dentries at the start of each idle period would show which directories are unused, but would empty the kernel's caches after each pause of 5 s.

## Tests

`tests/reproducers/mount/idle_reader_delays_directory_removal.py` is an expected failure.
