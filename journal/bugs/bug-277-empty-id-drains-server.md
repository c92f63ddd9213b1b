# Bug 277: `drain-server` with an empty id drained server 0

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

An unset shell variable removed a server.

## Cause

That of [bug 36](bug-036-ambiguous-numbers.md).

## Fix

See there.

## Tests

`tests/reproducers/operator/empty_id_drains_first_server.py` passes (one run).

## Cost

None.
