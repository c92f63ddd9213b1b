# Bug 337: `fsck` misses a dangling name beside a writer of another shard

Status: open.

An independent tester (a model) found it while testing the fix of bug 267. In some runs `fsck` prints a warning and
`clean`, and exits with 0. The script's control has not been run.

The cause, read from the code: a directory that is pending in the first round is never suspected.

No fix has been attempted yet. `tests/reproducers/operator/fsck_misses_defect_beside_other_shard.py` is an expected
failure.
