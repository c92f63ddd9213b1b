# Bug 265: an unprivileged mount keeps an old size after `open`

Status: fixed.

Found by an independent tester (a model).

## Symptom

`sendfile` found a written file empty.

## Cause

The size of a closed file was not raised, no refresh could reach it, and the kernel ignored the reply.

## Fix

The daemon raises the size when the refresh is impossible.

## Tests

`tests/reproducers/mount/unprivileged_open_keeps_old_size.py` passed its 200 rounds.

## Cost

One notification per such change.
