# Bug 3886: the simulator's checker orders an `ENOSPC` after a concurrent truncation

Status: fixed. The checker was wrong.

Found by a developer (a model), in seed 38010657 of `simulate`.

## Symptom

A write of 96,605 bytes gave `ENOSPC` although the file system was almost empty at its return.

## Cause

The write started while 250,802 of 262,144 bytes were used. During its request for space, another thread of its mount truncated that file. The two calls overlap, so the
write may take effect first, and its error is right. The checker judged it only by the usage at its return.

## Fix

The checker also accepts the usage just before a release that the call's own session made after the call had started. A call that starts after the release is judged as before.

## Tests

`RefusalAfterTruncation.IsLegalForAThreadOfTheWriterThatStartedBeforeIt` checks both orders.

## Cost

None. Only a test changed.
