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

## Failed attempts

The first version restarted after any recall ([bug 313](bug-313-open-beneath-closed-ancestor.md)),
and missed some requests (bugs [315](bug-315-read-passes-closed-ancestor.md) and
[325](bug-325-truncate-passes-closed-ancestor.md)).

## Tests

`tests/reproducers/permissions/waiting_open_passes_closed_ancestor.py` reads the secret in 0 of 20
rounds. `tests/cluster/test_waiting_calls.py` adds `stat`, a listing, `mkdir` and a move of the
ancestor, which fail on 0.2.0, and calls from beneath the ancestor.

## Cost

After such a recall, an unprivileged caller needs the lease on that ancestor once, even for a
relative path. A build pays one test of an empty table per request otherwise.

## Limits

As on ext4, a `stat` that has passed the ancestor before the `chmod` can return later attributes, if
the kernel already had a dentry for each remaining name.

Threads of one user outside the daemon's PID namespace share one check. One of them that sleeps on a
kernel lock during that check is not checked itself.

`test_a_waiting_stat_of_a_known_name_shows_no_later_size` is an expected failure.
