# Bug 3423: an idle, cut mount delays the removal of a directory that it has listed

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`rm -r`, `mv` or `chmod` of a directory that an idle, cut mount has listed waits 23.7 s. A change of its entries waits 3.1 s.

## Cause

The kernel sends no request when a directory becomes a working directory or is opened, and `getcwd` and `fchmod` use its dentry and owner without a timeout. So any cached directory may be in use,
and the release of its access key starts a watch. The coordinator cannot answer that recall for the mount (`revoke_idle_leases`).

## Proof for a move and a change of owner

A mount with a sleeping shell in the directory sends the same requests as one that has only listed it. The shell's `getcwd` and `fchmod` need no request, and must be current once the change has returned.
So that change waits for the expiry in both cases, unless the kernel has forgotten the directory before the cut.

That does not cover a removal or a `chmod`, which need no update of a watcher. They wait because a recall does not name the change, and the exclusive lease would also allow a move. A fix needs watches that the servers start for an
idle session, and that the session adopts when it returns. That changes the protocol and the stored watches, and a missed watch gives an old path.

## Options

None was built. A revocation without a watch would leave a working directory with an old path or owner after a cut of 5 s, although its session survives.
From Linux 6.18 on, pruning all dentries at the start of each idle period would show which directories are unused, but would empty the kernel's caches after each pause of 5 s.

## Tests

`tests/reproducers/mount/idle_reader_delays_directory_removal.py` is an expected failure.
