# Bug 351: without root, a `rename` between shared directories stalls for 20 s

Status: unreachable.

An independent tester (a model) found it with a maildir on three mounts.

The cause, read from the code: without the kernel stack, the daemon cannot tell whether a `rename` at a fence is in its path
walk or holds the directory's lock. It restarts the call once. At a second fence, the restarted call waited with the lock
that the fence needed.

A restarted call looks up its last name under that lock. If this was its previous lookup, and only requests at fences have
waited for 1 s, it now passes.

`tests/reproducers/mount/unprivileged_rename_between_directories_stalls.py` passes. Such a call still waits for 1 s, and for
the names' timeout while a lookup or change of the mount waits for a cut office. With `--cut-office` the script shows that, as an
expected failure.

Ignoring the requests of other directories was considered, and not built. A `rename` can hold the fenced directory's lock
while it waits for another directory's, without a request. A call that passed then could use a stale name.

## Cost

The wait of 1 s above.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
