# Bug 3532: a lock outlives its `close` beside a read-ahead of one page

Status: fixed.

Found by an audit of this journal (by a model), and shown by a developer (a model).

## Symptom

During a cut, the `close` took 2 s, and the lock of its open file description was still refused to another descriptor.

## Cause

`close` cancelled only fills of several pages, because the failure of a single page could reach a caller. The waiting fill delayed the RELEASE.

## Fix

After 20 ms, `close` also cancels a fill whose thread is the closing one, has exited, or does not wait for a page. `BackgroundQueue` already had that classification.

## Tests

`tests/reproducers/programs/ofd_lock_outlives_close_beside_page_prefetch.py`.

## Cost

The other waiting read-aheads of those threads are cancelled too.
