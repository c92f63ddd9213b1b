# Bug 33: a waiting `open` passes an ancestor that was closed meanwhile

Status: partly fixed.

Found by an independent tester (a model).

## Symptom

An `open` by absolute path read a file that its owner had created after `chmod 700` of an ancestor,
in 10 to 15 of 20 rounds.

## Cause

The kernel checks each directory once, and the walk then waited for leases further down. The daemon
rechecked only the direct parent.

## Fix

`RecalledAncestors` records the directories whose access key was recalled, with their former
permissions and parent. A thread's next call beneath one compares those with the present ones. If it
may have lost the search, the request fails with `ESTALE`. The kernel then walks the path again,
which also gives the right answer for a working directory beneath the closed ancestor. A record ends
after the mount has twice had no waiting request, at least 10 s apart.

A `stat` restarts if its path argument is not empty. A request of a caller that `/proc` hides restarts if it
is a truncation, or if its object is not open and that caller was waiting during the recall. The kernel does
not restart `bind` or the last lookup of `mkdir`, so their path argument decides.

## Failed attempts

The first version restarted after any recall ([bug 313](bug-313-open-beneath-closed-ancestor.md)),
and missed some requests (bugs [315](bug-315-read-passes-closed-ancestor.md) and
[325](bug-325-truncate-passes-closed-ancestor.md)).

## Tests

`tests/reproducers/permissions/waiting_open_passes_closed_ancestor.py` reads the secret in 0 of 20
rounds. `tests/cluster/test_waiting_calls.py` adds `stat`, a listing, `mkdir` and a move of the
ancestor, which fail on 0.2.0, and calls from beneath the ancestor. Its six cases for a known name,
`bind`, a later name and hidden callers failed with the first version, and pass now.

## Cost

After such a recall, an unprivileged caller needs the lease on that ancestor once, even for a
relative path. A build pays one test of an empty table per request otherwise.

## Limits

A hidden caller's GETATTR, SETATTR or request for extended attributes is not checked while its object is open
on that mount. The request equals that of `fstat`, `fchmod` or `fgetxattr`, which must succeed and which the
kernel does not restart. Those of a hidden user 0 are never checked, because a real root would get
`ESTALE` from a second closing. Threads of one user outside the daemon's PID namespace also share one check, because
all have the thread id 0. Both need a walk that has passed the ancestor before the `chmod`, as the same race
on ext4 does. `test_a_hidden_stat_of_an_open_file_shows_no_later_size` is an expected failure.
