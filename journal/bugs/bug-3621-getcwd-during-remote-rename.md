# Bug 3621: `getcwd` gives a temporary name or `ENOENT` during another mount's rename

Status: a limit of FUSE.

Found by an independent tester (a model), as a lead. A developer (a model) reproduced it.

## Symptom

While two mounts renamed and exchanged directories, `getcwd` in them gave `ENOENT` in 4 of 4 runs, and a path with `.epochfs-refresh-` in 3. After the last rename, all paths were right in 16 of 16 runs.

## Cause

`getcwd` reads dentries, without a request. The daemon can move a dentry only by a lookup that finds its directory under a name without a dentry. So to exchange two, it must first unhash one, which gives `ENOENT`, or
move one to a third name. It does the latter, which keeps the mounts beneath it (bug 595). Any process's lookup of the old name also unhashes the dentry until the update has moved it, because the only other
answers are an outdated inode, `EINTR` and `ENOMEM` (bug 500).

## Attempts

None was built. No notification moves or exchanges dentries, and no reply can delay `getcwd`.

## Tests

`tests/reproducers/history/getcwd_during_exchange_returns_temporary_name.py` is an expected failure, and a race. `--afterwards` checks the paths after the last rename.

## Cost

None.
