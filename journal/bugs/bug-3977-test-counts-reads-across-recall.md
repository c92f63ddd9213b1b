# Bug 3977: a test counts page fills across a recall

Status: fixed. The test was wrong.

Found by a developer (a model), in 1 of 4 runs of the stage `cluster` at a load average of about 250.

## Symptom

`test_saving_or_moving_another_file_keeps_the_mapped_pages` counted 8 further READ requests, which is its whole file. The data was right.

## Cause

The test shared its cluster with tests in which two mounts contend. After those, its steps dropped the pages in 9 of 1,650 runs, and without them in none of 2,650.
In the one failure with full counters, a recall of the mapped file (`fuse.reserved_pages_recalled`) had started before the save and the rename, and ended after the first count.
A recall must drop those pages. The other mount sent no lease request meanwhile, and which request caused the recall was not traced.

## Fix

This test and `test_local_write_back_keeps_the_mapped_pages` have a cluster of their own, with the same options. Their steps and assertions are unchanged.
They no longer happen to run with mutations that wait for their commit.

## Tests

The nine cases passed 40 runs each.

## Cost

One more cluster in the stage, about 2 s. Only tests changed.
