# Bug 267: `fsck` missed a dangling name in a busy directory

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

It exited with 0 beside one create per second.

## Cause

Shards take their snapshots at different times, so a defect had to repeat in three rounds. The comparison
included the directory's version.

## Fix

A defect whose version changes stays suspected, and counts once it has shown in ten consecutive rounds.

## Tests

`tests/reproducers/operator/fsck_misses_defect_in_busy_directory.py` passes (one run).

## Cost

Such a check takes ten rounds. A link that is added and removed continually could be reported falsely, if
the snapshots catch it alike in all ten.
