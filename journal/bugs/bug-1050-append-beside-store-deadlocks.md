# Bug 1050: an append through a mapped descriptor deadlocks with a store

Status: fixed.

Found by a reviewer (a model).

## Symptom

On one mount, appends through a mapped `O_RDWR | O_APPEND` descriptor and stores to its first page blocked for ever.

## Cause

The direct write drops its pages after the reply, before it stores the size, and slept on a fill. That fill waited for the kernel to have the size.

## Fix

`start_refresh` raises the size itself while a direct write has not returned.

## Tests

`tests/reproducers/programs/append_beside_store_deadlocks.py` hangs with 0.3.0, and passes.
