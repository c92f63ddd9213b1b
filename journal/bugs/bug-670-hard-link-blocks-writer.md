# Bug 670: a hard link in a cut office blocks changes of the file

Status: fixed.

Found by an independent tester (a model).

## Symptom

An office linked a shared file into its own new directory and was cut off. `ln` of the original name in another office
waited until the cut ended.

## Cause

`LeaseCheck::require_object_change` pinned the ancestors of the parent with the lowest inode id, whichever name the
caller had used. That pin conflicted with the cut office's edge-backed lease on its directory.

## Fix

The mount prefers a link whose ancestors it has pinned, and then one whose ancestors it has leased, as after a path
walk. No other session holds those exclusively. The credential must be able to search them. The choice by inode id
was arbitrary, and all checks of the selected path are unchanged.

## Tests

`tests/reproducers/faults/hard_link_in_cut_office_blocks_writer.py` failed before the fix and passes with it.

## Cost

A change of a file with several links compares the cached paths of up to 256 parents. If the mount has leased none of
those paths, as with a descriptor whose directory was recalled, it still pins the first, and can wait for a cut office.
