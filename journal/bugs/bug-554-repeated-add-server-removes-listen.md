# Bug 554: a repeated `add-server` removes `--listen`

Status: fixed.

Found by an independent tester (a model).

## Symptom

The server's directory no longer started it, once the cluster file had its address.

## Cause

A regression: a new address in the cluster file rewrote `--listen` as for a bootstrap server.

## Fix

The options of an added node are never rewritten.

## Tests

`tests/reproducers/operator/repeated_add_server_removes_listen_option.py` failed before the fix, and passed in one
run with it.

## Cost

None.
