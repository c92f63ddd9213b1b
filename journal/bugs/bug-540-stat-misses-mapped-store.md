# Bug 540: `stat` misses a saved mapped store

Status: fixed.

Found by an independent tester (a model).

## Symptom

After `msync`, `st_blocks` and the modification time stayed old, so `tar --sparse` archived zeros.

## Cause

A write-back invalidates those fields, but does not advance the attribute version. A thread that applied an
earlier reply late made them valid again.

## Fix

The daemon invalidates the attributes at the first write-back after such a reply. So it does when it stores
the data of a direct read in a mapped file.

## Tests

`tests/reproducers/programs/stat_misses_saved_mapped_store.py`.

## Cost

That notification, which is on a linker's path.
