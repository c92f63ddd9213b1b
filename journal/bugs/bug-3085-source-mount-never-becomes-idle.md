# Bug 3085: source mount never becomes idle

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A mount with `open_requests=off` never becomes idle, so a writer waits for its expiry. The manual of 0.4.0 did not say so; this one does.

## Cause

Without OPEN requests the mount does not know whether a file is open. The servers revoke an idle mount's leases without starting a
watch, so `sendfile` and mappings of an open file would use old data after a cut of 5 s instead of after the expiry.

## Proof

Compare two such mounts that have read a file and then sent no request. On one, the file is closed. On the other, a program has it open and calls `sendfile` at its end.
The kernel sends no OPEN, no RELEASE and nothing for that call, so the daemon receives the same requests. An append must wait until the second mount has the new size or has expired, because
`sendfile` would otherwise report a false end of file in a live session. So it also waits for the first, unless the daemon has learned before the cut that the file is closed.

## Options

None was built. Each fails to prove that, or removes the purpose of the option.

| Option | Defect |
|---|---|
| Make the kernel forget all files before each idle period | It is a proof, but empties the page cache after each pause of 5 s. |
| Scan the descriptors and mappings in `/proc` | That misses the files of io_uring, loop devices and socket messages, and a descriptor that moves during the scan. |
| Drop all pages once a renewal is 3.4 s late | The old size remains. The watchdog would need that deadline too, and a slow failover would empty the cache. |

## Tests

`tests/reproducers/mount/source_mount_never_becomes_idle.py`
