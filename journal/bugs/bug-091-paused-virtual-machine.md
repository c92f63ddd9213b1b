# Bug 91: a mount whose virtual machine was paused uses expired leases

Status: a limit.

## Found by

A reviewer (a model) who read the code.

## Symptom

In a simulated cluster, a client whose clocks stood still through its expiry answers from its cache until it
next hears from the servers. It was not run under a hypervisor.

## Cause

The lease is measured by `CLOCK_BOOTTIME`, which a hypervisor may stop.

## Fix

None is possible while calls are answered locally. A guest whose clocks all stop has the same state as one
that was not paused, until a message arrives, and its kernel answers from its own caches by those clocks. The
next renewal is due within 5 s. No save succeeds falsely, because the edges are fenced and the servers refuse
the session.

In Linux 6.1, `fuse_dentry_revalidate` and `fuse_update_get_attr` compare their timeouts with `get_jiffies_64`
(`fs/fuse/dir.c`), and a load from a mapped page enters no kernel code. So the first call after the pause can
complete before the daemon runs, and watching the wall clock would not help either. Only a round trip for each
call and each load could.

## Tests

`SessionEnd.AClientWhoseClockWasStoppedUsesNoExpiredLease` is an expected failure.

## Limit

This holds for any lease protocol. A guest whose clocks stop cannot tell its run from one without a pause until a message arrives,
so it gives the same local answer in both. In Linux 6.12, `fuse_dentry_revalidate` and `fuse_update_get_attr` (`fs/fuse/dir.c`)
still compare only jiffies.
