# Bug 655: a refused write erases another mount's saved write

Status: fixed.

Found by two independent testers (models).

## Symptom

On a full file system, data that another mount had saved with `fsync` was replaced by older data, without an error.

## Cause

A regression of the fix of bug 594. It marked a valid, dirty last page as absent, so a recall skipped that page,
and its later write-back overwrote the newer data.

A developer (a model) found the same mark in `prepare_cached_write`, for an append at an outdated size. A mapping
can fill and dirty the last page while such an append is stalled.

## Fix

That fix is undone.

The append now uses `drop_unlocked_pages`. Its job omits the last page, but all earlier ranges and their callbacks stay
pending for the next job. So no recall or `syncfs` ends without that page.

## Tests

`tests/reproducers/programs/refused_write_erases_saved_remote_write.py` failed before the fix, and passed in one
run with it.

`tests/reproducers/programs/misplaced_append_erases_saved_remote_write.py` lost the write in 3 of 5 runs before, and in 0
of 6 after. It no longer shows that second cause. `EventOrder.AnEarlierDropWaitsForTheLastPageOfAStalledAppend` fails if the earlier callbacks
run after the job that omits the page.

## Cost

Bug 594 is open again.
