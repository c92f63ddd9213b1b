# Bug 573: an append waits for the home shard of an idle reader

Status: open.

Found by an independent tester (a model).

## Symptom

An append on a healthy shard blocked while the home shard of a mount that had the file open lacked a majority. Release 0.2.0
did not wait, and left that mount's kernel with the old size.

## Cause

A resize waits until each watcher has answered or has expired, and only its home shard can report either.

## Rejected fix

The file's shard could release the writer after a session timeout without a reply. But that silence does not prove that
the watcher's lease has lapsed, and its session survives an outage. It would then run with an old size, and could overwrite a
saved record as in bug 521. A safe fix needs a mount to renew its watches on each shard.

## Tests

`tests/reproducers/faults/outage_of_idle_reader_shard_blocks_appends.py` is an expected failure.

## Cost

Resizes, `chown`s and directory moves of objects that such a mount watches wait for the outage to end. Nothing is lost.
