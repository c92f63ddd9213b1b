# Bug 3407: on a restricted mount, a remote exchange into a closed directory gives a false `EACCES`

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`open`, `getxattr` and `utime` of a path failed, although it named a permitted file before and after the exchange.

## Cause

The kernel had found the old file. The servers denied its lease, and the handlers returned that error before they checked the path.

## Fix

If the servers deny an object that was recalled recently, a call with a path restarts once. That includes the calls of root.

## Cost

A call that is rightly denied can walk its path twice.

## Tests

`tests/reproducers/permissions/call_on_file_moved_out_of_reach_gives_eacces.py`
