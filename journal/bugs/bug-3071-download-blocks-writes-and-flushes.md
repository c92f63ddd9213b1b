# Bug 3071: download blocks writes and flushes

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A large download blocks its mount's writes, flushes and recalls, until a healthy session expires. No fault.

## Tests

`tests/reproducers/scale/download_blocks_writes_and_flushes.py`
