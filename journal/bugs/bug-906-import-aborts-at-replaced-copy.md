# Bug 906: `import` aborts if the unchanged copy of a file with hard links is replaced

Status: fixed.

Found by an independent tester (a model).

## Symptom

During a repeated import, a program replaces the unchanged copy of a file that has several links in the source. The import
stops with "inode_id=262147 does not exist", names no path, and omits the pending hard links of other files. Three
concurrent imports of a tree with hard links gave that error 6 times in 12 rounds. The fix of bug 837 misses this case.

## Cause

`replace_unconfirmed_copy` calls `get_object` for the reused copy outside `replace_entry`, so its error is fatal.

## Fix

The call only supplied the file type, which the pending link now carries. A name that no longer leads to the copy that was found
under it is reported and skipped. The file's other names get a new copy.

## Tests

`tests/reproducers/operator/import_aborts_at_replaced_unchanged_copy.py` showed it in 3 of 3 runs, and also on
an earlier build. The control passed in 3 of 3.
