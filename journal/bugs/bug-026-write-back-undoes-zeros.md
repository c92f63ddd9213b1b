# Bug 26: a write-back can undo a store of zeros

Status: fixed.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

None was observed. While a refresh was recorded, a write-back replaced an all-zero page tail with the
file's content.

## Cause

That guess could not tell the kernel's zeros from a program's.

## Fix

It is deleted. The fix of [bug 24](bug-024-shrink-then-growth.md) keeps such a page from being filled.

## Tests

`AStoreOfZerosIsKeptBesideAStalledRefresh` in the kernel model. It was not run on the code with that guess.

## Cost

That of bug 24.
