# Bug 522: an untraceable append overwrites saved zeros

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased fix of [bug 386](bug-386-hidden-write-gives-estale.md) accepted a write at an outdated size
if its range held only zeros.

## Fix

It was undone.

## Tests

`tests/reproducers/programs/hidden_append_overwrites_saved_zeros.py` showed it, and passes now.

## Cost

That bug.

## Since the daemon needs root

`tests/reproducers/programs/asynchronous_append_overwrites_saved_zeros.py` replaces that script, with appends through io_uring.
Each of its appends is refused once with `ESTALE` or `EINTR`, so it reaches the check. It was not run against the change that was undone.
