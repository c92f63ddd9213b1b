# Bug 3064: truncation of lost block stops shard

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A user truncated a file whose first block was lost on all replicas to 100 bytes. The shard then served nobody.

## Cause

A file of up to 1 KiB is stored inline, so the leader had to read that block to apply the accepted change.

## Fix

From format version 5 on, such a file keeps its block, which a patch shortens, and its record has `keeps_first_block`. Reads give `EIO` until the block is
repaired or overwritten. The next truncation makes the file inline if it can.

Reading the block on the mount first was rejected. A write-only credential cannot, a cached copy hides the loss, and the truncation would no longer be local.

## Tests

`tests/reproducers/leads/truncation_of_lost_block_stops_shard.py`.
`test_small_file_keeps_its_lost_block` also overwrites, extends and deletes such a file, and runs `fsck`.

## Cost

The bug remains until the last server is upgraded.
