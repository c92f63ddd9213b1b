# Bug 3600: an append that sleeps through a recall overwrites a saved record

Status: fixed.

Found by a developer (a model), in the kernel model.

## Symptom

A cached append has the current offset, and then sleeps on its buffer for seconds. Another mount appends meanwhile. A mapping dirties the page into which the first append
then copies, and the write-back replaces the other mount's record.

## Cause

The write-backs of [bug 3500](bug-3500-write-back-saves-misplaced-append.md) were deferred only if the offset was already outdated at the announcement.

## Fix

They are also deferred once the kernel's size grows under a call that has outlasted its lease, until its WRITE arrives or an inspection shows a write by offset.
The same holds after each relocated part of a longer append.

## Tests

`PageCacheRace.AnAppendThatSleepsThroughARecallOverwritesNoRecord`

## Cost

If that call still sleeps on its buffer at the next recall, the deferred stores are discarded with `EIO`, as in bug 3500. That includes an asynchronous write by offset, whose flags are unknown.
