# Bug 104: stat hangs while a hot file cools

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A `stat` returned only when the appending writer was killed.

## Cause

The request was split into two ranges, so it never passed a barrier, but kept letting the writer answer with
one.

## Fix

Files no longer become hot (bug 22), and a request for one of 0.2.0 is not split. A request that cannot use a
barrier takes the lease next.

## Tests

`HotFileLeases.AStatusReadDuringTheCoolingPassesTheBarrierOfTheNextWriter` failed on 0.2.0 and passed with the
fix. `tests/reproducers/leads/stat_hangs_while_hot_file_cools.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix.

## Cost

See bug 22.
