# Bug 281: a repeated `init` kept a server's old port

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

`--listen` disagreed with the new cluster file.

## Cause

An existing `options` file was never changed.

## Fix

If the address has changed, `--listen` is replaced. Other edits stay.

## Tests

`tests/reproducers/operator/repeated_init_keeps_old_port.py` passes (one run).

## Cost

None.
