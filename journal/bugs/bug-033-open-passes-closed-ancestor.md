# Bug 33: a waiting `open` passes an ancestor that was closed meanwhile

Status: unreachable.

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
is a truncation, or if that caller was waiting during the recall and probably has no descriptor of the object. A hidden user 0
restarts only if it needed no capability for the ancestor during that wait, so one closing restarts a real root once. The kernel does
not restart `bind` or the last lookup of `mkdir`, so their path argument decides.

## Failed attempts

The first version restarted after any recall ([bug 313](bug-313-open-beneath-closed-ancestor.md)),
and missed some requests (bugs [315](bug-315-read-passes-closed-ancestor.md) and
[325](bug-325-truncate-passes-closed-ancestor.md)).

## Tests

`tests/reproducers/permissions/waiting_open_passes_closed_ancestor.py` reads the secret in 0 of 20
rounds. `tests/cluster/test_waiting_calls.py` adds `stat`, a listing, `mkdir` and a move of the
ancestor, which fail on 0.2.0, and calls from beneath the ancestor. Its six cases for a known name,
`bind`, a later name and hidden callers failed with the first version, and pass now. So do those for a file that another user has open, and
for user 0 without capabilities.

## Cost

After such a recall, an unprivileged caller needs the lease on that ancestor once, even for a
relative path. A build pays one test of an empty table per request otherwise, and one map entry per open file.

A hidden `fstat` that waits during the closing fails with `ESTALE` if an unrelated process of another user has passed it the descriptor, or if the mount
has no OPEN requests. Its request equals that of a `stat`.

## Limits

Threads of one user outside the daemon's PID namespace share one check, because all have the thread id 0, and a hidden
caller that has no request waiting at the recall is not checked. The first is [bug 710](bug-710-second-hidden-caller-passes-closed-ancestor.md).
The second needs a thread that the kernel preempts in its path
walk from before the `chmod` until after the next change, as the same race on ext4 does. No test can hold a thread there.

A user who has the object open can see or change its attributes through that descriptor, so its requests are not checked. Nor are
those of a caller that may have inherited a descriptor; see bug 581. If it has not, its `stat` still passes the ancestor.
`test_a_hidden_stat_of_a_file_of_its_parent_shows_no_later_size` is an expected failure.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them. A thread that is preempted in its path walk has the same race on ext4.
