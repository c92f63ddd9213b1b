# Bug 3260: a directory stays verified after its session has moved it

Status: fixed.

Found by an independent tester (a model) who read the code of 0.4.0, and confirmed in the simulator.

## Symptom

A modified client with a restricted credential moves a directory, in which it has changed a file, beneath another one. After that one is
closed, the servers still commit its changes of the file.

## Cause

`AncestorCheck` caches each verified directory with its ancestors, until the session releases one of them. The new parent was not in that
cache, so its release cleared nothing.

## Fix

A batch that changes the access record of a verified directory clears the cache. The next batch then asks the shards again.

## Tests

`ReachedObject.IsNotWritableByAModifiedClientThatHasMovedItBeneathAnAncestor` in `tests/trust`

## Cost

The batch after such a change asks the shards again. It was not measured.
