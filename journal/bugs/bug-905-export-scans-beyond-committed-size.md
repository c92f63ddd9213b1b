# Bug 905: `admin export` scans beyond the committed size of a file

Status: fixed.

Found by an independent tester (a model).

## Symptom

A committed file has 2 MiB of zeros, and an evicted session has written at offset 1 PiB. The export does not end in 30 s,
and writes no later file meanwhile. By the code, it needs 512 requests per TiB of the extension. This is a regression from
the fix of bug 834: an earlier build takes under 1 s.

## Cause

`copy_base_content` passes `base_bytes`, which derives from the new size, to `HoleScanner::skip_holes`. The committed
status lists no hole beyond its own size, so the scanner asks for that range too, 2 GiB at a time.

## Fix

The scanner stops at the committed size, at no cost. The script then passes.

## Tests

`tests/reproducers/operator/export_scans_beyond_committed_size.py` showed it in 3 of 3 runs, and in 0 of 2 on
an earlier build. The control passed in its one run.
