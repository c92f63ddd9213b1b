# Bug 337: `fsck` misses a dangling name beside a writer of another shard

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

In some runs `fsck` printed a warning and `clean`, and exited with 0.

## Cause

It skipped all links of a directory that a part in an outbox changed, and never suspected a link that it had skipped
in the first round.

## Fix

A shard now lists only the objects whose names or parents such a part changes. A link that is skipped in the first
round stays suspected.

## Tests

`tests/reproducers/operator/fsck_misses_defect_beside_other_shard.py` passes. It is a race, so
`CheckTest.FindsADanglingNameInADirectoryWithAPendingPart` holds the part back.

## Cost

A check beside a pending part takes up to three rounds in place of one.
