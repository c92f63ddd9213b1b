# Bug 374: contended files keep a cut office blocking an old change

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

Another office could not read a log that had been unchanged for 40 s.

## Cause

The sweep skipped each step at which any mutation waited for a lease.

## Fix

It skips only the objects that a waiting operation needs.

## Tests

`tests/reproducers/sharing/contended_files_stop_lease_sweep.py` showed the bug for the tester, and passed with
the fix (one run).

## Cost

None.
