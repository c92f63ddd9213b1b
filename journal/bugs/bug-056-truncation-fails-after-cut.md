# Bug 56: `ftruncate` fails after a cut that lost nothing

Status: fixed.

Found by the promise checker in a one-hour run.

## Symptom

Three calls returned `EIO` although nothing was discarded.

## Cause

A shrinking truncation that outlasted its session always failed, because the kernel could crop a queued
write-back of lost stores without a request.

## Fix

The truncation is applied, but its reply keeps the kernel's old size, with no timeout. A queued
write-back then arrives and reports its loss. A refresh lowers the size before its next use.

## Tests

`ATruncationOfCleanPagesSucceedsInTheNextSession` in the kernel model.
`ATruncationInTheNextSessionDoesNotHideALostStore` still requires the report. The one-hour run was not
repeated.

## Cost

One refresh after such a call.
