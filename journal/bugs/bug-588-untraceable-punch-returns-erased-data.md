# Bug 588: a load returns erased data after an untraceable punch

Status: fixed.

Found by an independent tester (a model).

## Cause

An unreleased change took any uninterruptible sleep of that thread for its punch, while another call held the
lock of the inode.

## Fix

It was undone; see [bug 9](bug-009-store-after-punch-lost.md).

## Tests

`tests/reproducers/programs/untraceable_punch_returns_erased_data.py`.

## Cost

That case of bug 9 is a silent loss again.

## Since the daemon needs root

`tests/reproducers/programs/asynchronous_punch_returns_erased_data.py` replaces that script, with a punch through io_uring. It was not run against the change
that was undone.
