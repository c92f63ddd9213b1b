# A second ESTALE in a restarted call

The kernel restarts a call once after `ESTALE`. Seeds 1000000095 and 1003530818 of `simulate_mounts` moved a
directory again during the restart of a `stat`. In seed 1003741283 one `stat` got two placeholders. The first
response, 8a016fe, made the checker accept the second move. That was wrong, and is reverted.

Only the last two options were built. The others were rejected from the traces and the kernel's locking.

| Option | Result |
|---|---|
| Keep all leases of a restarted call until it returns | No request marks the end of a call, and the calls of a loop have equal registers. The restart can also wait for a directory lock whose holder waits for a lease. So only a timeout could end the delay, and it would decide the result. |
| Answer "absent" if the name was absent earlier in the call | With equal registers, a later call would get a stale `ENOENT`. After two `RENAME_EXCHANGE` calls the name was never absent. |
| A second node id that serves every request | It has its own lock, dentries and pages, so each local change would need a recall within the mount. |
| A placeholder that serves only the requests of a path walk and `stat` | Chosen where the call keeps no reference and changes nothing below it. It delays no recall and needs no timeout. |
| Answer the permission check of the parent only under a lease on the name, with the dentry in place | Chosen for all other calls. It is their last request without a lock, and the existing wait of a recall covers the step to the LOOKUP. |

The first version gave a rename a placeholder for any component. Without the kernel stack, that included the
parents, for which RENAME then had to fail. The daemon now reads the paths of the call first.

A caller that the daemon cannot inspect gets no readable placeholder for a directory, because `chdir` sends the same
requests as `stat` and would keep it.

## A stress on real mounts

Three threads on each of two mounts renamed, opened and read the status of one file and one directory between two parents, for 20 s.

One `open` in 4,583 calls still failed with `ESTALE`, which the model's programs do not reach. An absent name has no dentry
to revalidate, so its lookup waits for the parent's lock while the directory moves back. It is now answered as absent.
That is safe here, unlike in the table, because each later call repeats the permission check first.

Callers outside the daemon's PID namespace stalled for 19 s or 38 s. `/proc/PID/stack` showed a `rename` in
`may_delete_dentry`. Its GETATTR waited at a fence, which in turn waited for the lock of that rename, until the names
timed out. The daemon cannot tell that GETATTR from one of a path walk, and passing it earlier would allow a stale
name or a second `ESTALE`. So the stall remains.
