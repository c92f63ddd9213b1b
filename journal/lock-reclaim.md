# Reclaiming file locks after an expiry

## Problem

Each expiry lost all locks of the mount. A SQLite connection in WAL mode always holds two, so a cut beyond the lease
killed it with `SIGBUS`, even if no other mount knew the database ([bug 88](bugs/bug-088-unrelated-work-discarded.md)).

## Options

| Option | Outcome |
|---|---|
| Lock again if the range is free now | Rejected. Another mount may have locked, written and unlocked meanwhile. |
| Lock again if the file is unchanged | Rejected. A lock does not say which files it protects, and a reader changes nothing. |
| Keep the locks of a cut office, like its edge-backed leases | Rejected. Other offices would wait until it returns. |
| Keep the delegation's record, and subtract each later grant from it | Chosen. It costs nothing until a session expires. |

## Decisions

**An empty record stays.** A file without delegation records counts as its creator's. Erasing the record would give the
creator its delegation back once the other holder has left. A delayed request of the expired session could recreate one too.

**One record per session says that the others are complete.** The collector erases it first, then the creator records, and then
the delegations. So no interrupted pass leaves a false proof. A session that its client closes retains nothing.

**The session must have begun in format version 4.** An older leader erases the record instead of emptying it.

**All or none applies to a process, not to the mount.** SQLite reads its database under a lock on another file, so a surviving
descriptor could return a torn state. But with the whole mount as the unit, one contended `cargo` lock would still kill a private
database. The kernel names the process in each lock request. A process that has only inherited a lost lock keeps its own, which are
unbroken, and can change nothing, as before.

**Only holders wait.** Stopping the whole mount until the answers was simpler, but one lock on a shard without a majority would then
block every call. A suspended lock uses the checks for a lost one, and their error makes the request wait.

**Changes by others without a lock prevent nothing.** Advisory locks allow them at any time. The kernel's pages and attributes are
dropped before the next session opens, so the holder sees them as after a recall. If the locked file was destroyed, the lock is lost.

## Tests

`LockReclaimFaults` holds locks through random cuts and server crashes. It fails if a lock that another client has taken is ever usable
again, or if a lock on a private file is lost. 200 seeds passed. With the subtraction disabled, 12 of 20 seeds failed.
With empty records erased none did, but `LockReclaim.AProcessLosesAllItsLocksOrNone` failed.

The general simulation has the first check too, but none of 400 seeds held a lock through the end of a session.

The first version checked the credential's permission only for claims, so a restricted mount reclaimed a lock on a file that it could
no longer open. `LockReclaim.ARestrictedCredentialNeedsItsPermission` found that.
