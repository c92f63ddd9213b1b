# Bug 525: an untraceable append overwrites a record that begins with zeros

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 522](bug-522-hidden-append-overwrites-zeros.md). The later parts of the write were not
checked.

## Fix

See that bug.

## Tests

`tests/reproducers/mount/hidden_append_overwrites_record_with_zero_prefix.py` showed it, and passes now.

## Cost

That of bug 522.

## Since the daemon needs root

`tests/reproducers/programs/asynchronous_append_overwrites_saved_zeros.py --cached` replaces that script, with appends through io_uring.
Each of its appends is refused once with `ESTALE` or `EINTR`, so it reaches the check. It was not run against the change that was undone.
