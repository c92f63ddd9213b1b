# Bug 3985: a failed revalidation unhashes a directory that has moved

Status: fixed, except for a narrow remainder.

Found by an independent tester (a model), and by a developer (a model) with the script of bug 3860. Release 0.4.0 has it too.

## Symptom

A process walks the old path of its working directory while another mount moves or exchanges that directory. After both calls had returned, `getcwd` gave `ENOENT` for good.
The tester saw that in 4 of 60 exchanges. On an overloaded machine, the script of bug 3860 showed it in 7 of 60 runs.

## Cause

The daemon answered the revalidation of the old name, and then moved the dentry by its own lookup. The first thread called `d_invalidate` only afterwards, which unhashes a dentry wherever it is.
The kernel model shows that order; it was not traced on a real mount.

## Fix

The daemon tracks each LOOKUP that may revalidate a directory. If it has failed and the dentry has moved by the time that its thread has applied the reply, the daemon looks up the directory again.
The update of a move waits for those steps, within the timeouts of its walk.

A reviewer (a model) found two faults in the first version. It ignored replies with an error. And if the new path passed the old name, each repeated walk started another one.

## What remains

By the code, a thread can be preempted between finding the dentry and sending its LOOKUP, for the whole update. After a move, `getcwd` then gives `ENOENT` until the repeated lookup.
After an exchange, the daemon no longer knows that dentry's name, and the error lasts until a process looks up the new path. A scan of all threads in each update would close that, but any starved thread of the machine would then delay each move.

## Tests

`WatchingMounts.AFailedRevalidationLeavesAMovedDentryHashed` and `AFailedRevalidationLeavesAnExchangedDentryHashed` fail without the fix. `AMoveBeneathTheFormerNameWaitsForNoTimeout` did not end with the first version.
With it, the tester's script passed 360 exchanges, and that of bug 3860 passed 24 runs under the same load.
The same tester saw an exchange beside a `rename` beneath it leave a directory unhashed in 12 of 210 rounds, and in none on 0.4.0. With the fix, none of 279 rounds did.

## Cost

One record for each LOOKUP of a cached directory, until its reply. In that race, the other mount's `rename` waits for the preempted thread and for one more walk.
