# Bug 3540: a write waits for the expiry of a reader that is cut off

Status: open.

The known issues of 0.4.0 listed it without a number.

## Symptom

A mount reads a file, and is cut off before it becomes idle. A write on another mount waits for its expiry, about 25 s.

## Cause

The reader answers from its cache until its lease ends, so an earlier write would let it return old data.

## Proof

The writer's side cannot tell a cut reader from a slow one, and the reader learns nothing during the cut. A read that starts after the write has returned must not give the old data. So the write
waits for as long as the reader may answer alone. For an open file that is the whole lease: `sendfile` uses the kernel's size without a request, and may be outdated only after the expiry.

For closed files, a shorter read lease would shorten the wait but not remove it. A mount in use would then stop answering during a short cut, and drop its caches after a slow failover.

## Attempts

[Idle sessions](../idle-sessions.md) shorten the wait for a mount that was unused before the cut. Nothing was tried for a mount in use.

## Tests

`tests/reproducers/sharing/cut_reader_delays_writer.py` is an expected failure.

## Cost

None.
