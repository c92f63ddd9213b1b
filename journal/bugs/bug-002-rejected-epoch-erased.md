# Bug 2: a rejected epoch is erased from the edges

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## Symptom

After a rejection, the edges erased that epoch and its saved successors, so `admin export` could not rescue
them.

## Cause

A close ended a session without reading its edges, and a recovery treated a rejection like the end of the log.
Both then discarded the logs.

## Fix

A close names the last mutation that has returned. Unless that is committed, an attached session is recovered
as after an expiry. A recovery that rejects an epoch keeps the logs as an eviction does, and the session is
listed as `rejected`, with an alert. A rejected pending mutation now fails only its own call if later epochs
are on the edges, which the recovery commits.

The other ends of a session were checked. A detached session has committed what its edges saved. An expiry or
a revocation recovers, and an eviction keeps the logs. The only uncommitted epochs that are erased are those
that a quorum of edges lacks, or that followed a detachment. No save has succeeded for those.

## Tests

`VersionMismatch.*`, `EdgeRecoveryTest.StopsAtTheFirstEpochThatAShardRejects`,
`EdgeRecoveryTest.ClosingASessionCommitsItsSavedEpochs` failed on 0.2.0 and passed with the fix.

## Cost

New protocol and record fields, which old nodes ignore. An old mount names no mutation, so its unmount starts
a recovery (see bug 294). Rejected epochs occupy the edges until `admin discard`, also unsaved ones such as
the write-back of a contended mapping during a cut.
