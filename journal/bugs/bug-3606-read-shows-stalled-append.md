# Bug 3606: a `read` shows a stalled append in place of another mount's record

Status: fixed.

Found by an independent tester (a model), by reading the fix of [bug 3600](bug-3600-stalled-append-overwrites-record.md), and shown in the kernel model.

## Symptom

A cached append at an outdated offset has copied a part of its data, and sleeps on its buffer. A `read` on that mount returns those bytes. The file stays right.

## Cause

A read waited only for an append whose offset was outdated at its announcement, and only until that append was stalled.

## Fix

The GETATTR of a read waits as long as a write-back is deferred: until the WRITE arrives, the call returns, or an inspection shows a write by offset. No reply has a timeout meanwhile.

## Tests

`PageCacheRace.AReadDoesNotShowAnAppendThatHasSleptThroughARecall`

## Cost

Reads of that file on that mount wait for the buffer of such an append. A mapping still shows the bytes; see [bug 3222](bug-3222-first-fault-shows-misplaced-append.md).
