# Bug 676: a cut office blocks a file that it deleted long before

Status: fixed.

Found by an independent tester (a model).

## Symptom

A mount deleted a file that another one had open, and kept working elsewhere. When its office was cut off 40 s later,
a `read` of the descriptor waited until the cut ended.

## Cause

The deleting session kept its edge-backed lease on the status, but erased the cached object. The sweep of unused
leases visited only cached objects.

## Fix

The sweep treats edge-backed keys without a cached object like those of an unchanged object. The session's own id
ranges stay exempt.

## Tests

`tests/reproducers/faults/cut_office_blocks_file_deleted_long_ago.py` failed before the fix and passes with it.

## Cost

The sweep also sends requests for deleted objects and for the unused ids in a prefetched range. Not timed.
