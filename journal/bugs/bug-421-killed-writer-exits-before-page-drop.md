# Bug 421: a killed writer exits before its page is dropped

Status: fixed.

Found by a developer (a model), through a test that failed in 2 of 10 runs.

## Cause

The FLUSH that drops the pages for [bug 25](bug-025-store-beside-write.md) was a held request, and the
pending signal cancelled it.

## Fix

That request cannot be cancelled.

## Tests

`test_mapping_matches_the_file_after_a_write_was_killed_without_a_request` then passed in 24 of 24 runs.

## Cost

The exit waits for the drop.
