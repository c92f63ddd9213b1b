# Bug 3540: a write waits for the expiry of a reader that is cut off

Status: open.

The known issues of 0.4.0 listed it without a number.

## Symptom

A mount reads a file, and is cut off before it becomes idle. A write on another mount waits for its expiry, about 25 s.

## Cause

The reader answers from its cache until its lease ends, so an earlier write would let it return old data.

## Attempts

[Idle sessions](../idle-sessions.md) shorten the wait for a mount that was unused before the cut. Nothing was tried for a mount in use.

## Tests

`tests/reproducers/sharing/cut_reader_delays_writer.py` is an expected failure.

## Cost

None.
