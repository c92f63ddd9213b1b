# Bug 3083: suspend starves beside writer

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend` never finishes beside one appending process.

## Cause

The suspend repeated its flush until no mutation had arrived during one.

## Fix

It makes at most three passes. If calls keep using the session, it succeeds and keeps the session, because the next call would open
a new one at once (bug 3070).

## Tests

`tests/reproducers/mount/suspend_starves_beside_writer.py`

`Suspend.FinishesBesideAWriterAndCommitsItsLaterWritesAtOnce`

## Cost

That of bug 3070.
