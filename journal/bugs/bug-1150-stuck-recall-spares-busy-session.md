# Bug 1150: a stuck recall never expires a busy session

Status: fixed.

## Symptom

With one invalidation delayed and a lease of 6 s, another mount's write was still blocked after 90 s while the holder wrote an
unrelated file. With an idle holder it returned after 15 s.

## Cause

`RecallTracker` counted each commit and each release as progress of every recall.

## Fix

The coordinator cannot tell which commits a recall needs before its release arrives: the write-back of a large mapping precedes
the release. So each renewal names the client's oldest unanswered recall, and the last mutation that its release must follow. The recall is stuck while
that mutation stays the same and is committed. After a session timeout in that state, renewals are refused. Intervals in which the
session waits for a commit or a shard do not count. A mount of an older release reports nothing, and keeps the old rule.

## Tests

`UnresponsiveHolder.ExpiresAlthoughItCommitsUnrelatedChanges` fails without the fix.
`UnresponsiveHolder.KeepsItsSessionWhileItWritesBackTheRecalledFile` covers a write-back of five lease periods.
