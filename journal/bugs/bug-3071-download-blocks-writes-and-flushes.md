# Bug 3071: download blocks writes and flushes

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A large download blocks its mount's writes, flushes and recalls, until a healthy session expires. No fault.

## Cause

Uploads and downloads shared the bulk connections, so the acknowledgement of a batch followed all requested data.

## Fix

A bulk connection carries one direction at a time. If the other direction has them all, the link opens another one.

## What remains

Reads of other files still share the download direction with the prefetch, in order of request, except for the first 256 KiB of
urgent data.

## Tests

`tests/reproducers/scale/download_blocks_writes_and_flushes.py`

`UnrelatedWait.AFlushDoesNotFollowTheDataOfADownload`

## Cost

A mount can have up to twice as many bulk connections, plus one.
