# Bug 3602: an append beside a refresh of the mode overwrites a saved record

Status: fixed.

Found by a developer (a model), by reading the code, and shown in the kernel model.

## Symptom

Another mount changes the mode of a log and appends to it, and this mount misses the update of the size. A cached append that had taken its offset before is admitted as if that
were current. A mapped store then saves its bytes over the other record.

## Cause

Only a notification counted as a raise of the kernel's size. But the `stat` of a delayed refresh can also store a larger size. By the code, a refresh could also confirm a size
before the notification that raised it was recorded.

## Fix

A refresh that finds a larger size than it expected records a raise. An announcement waits for a running raise.

## Tests

`PageCacheRace.AnAppendBesideARefreshOfTheModeOverwritesNoRecord` covers the first case. The second has no test.

## Cost

Such an append can fail with `EINTR`, like any other at an outdated size.
