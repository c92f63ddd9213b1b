# Bug 3335: A cut office blocks `fstat` and `read` of an open file that it has moved

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1.

## The tester's report

A regression of 59164989; 0.4.0 passes. Breaks "what a cut blocks" and "ancestors stay usable during a cut": the cut office is not changing the file, and the calls have no path.
Script: tests/reproducers/faults/cut_office_blocks_descriptor_of_moved_file.py.

Office 0 has a file open. Office 1 moves it into a new directory, and office 0 uses the descriptor again. Office 1 then changes the mode of a new
ancestor, creates a sibling, and is cut. The descriptor's calls (pread, fstat, listxattr) wait until the cut ends, beyond the expiry.

Cause (read): recheck_object_path calls find_object_ancestors -> has_departed -> is_moved_out_of_reach, which takes the access leases of all NEW
ancestors, on every request. That precedes record_request, the test for root and classify_path_use, which would all have skipped the check.
Proposed fix: evaluate has_reachable_link only for an unchecked caller that lacks the capability and whose call has a path.

## Why its cause stays

It comes from the fix of bug 3027, which exposed data. That bug was worse. No fix was tried yet.

## Fix

`find_departed_object` needs only the object's own lease. The new ancestors are evaluated after the call is known to have a path, and only
for a caller that has not been checked.

## Tests

`tests/reproducers/faults/cut_office_blocks_descriptor_of_moved_file.py`

## Cost

None is known.
