# Bug 710: a second hidden process lets the first pass a closed ancestor

Status: unreachable.

Found by an independent tester (a model).

## Symptom

The daemon has its own PID namespace. Two processes of one user open paths beneath a directory, and wait for leases. Another
mount runs `chmod 700` on that directory and then creates a file beneath it. One process reads that file, in 6 of 6 runs.
No thread has to be preempted.

## Cause

The check of [bug 33](bug-033-open-passes-closed-ancestor.md) skips a LOOKUP that revalidates a dentry, because the kernel
restarts no call after its failure. It relies on the call's next request. All hidden threads of a user share one caller id,
so the check of the second process also covers that next request.

## Failed attempts

A held request that preceded the shared check cancelled it, so that the next request was checked again. The script passed.
But a process whose working directory was beneath the closed ancestor got `ESTALE` for a relative path, in 1 of 3 rounds. The
kernel restarts a call only once, and nothing in a request tells that restarted walk from the old one. By the code, parallel
callers could also cancel each other's checks without a limit. The change was not kept.

## Tests

`tests/reproducers/permissions/second_hidden_caller_passes_closed_ancestor.py` is an expected failure.

## Resolution

What remained needs a hidden caller or a daemon without root. Both are [refused](../root-only-daemon.md), and
`tests/cluster/test_refused_callers.py` replaces the tests that used them.
