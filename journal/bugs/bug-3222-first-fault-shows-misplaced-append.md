# Bug 3222: the first page fault or splice of a file shows an append at the old end

Status: open.

Found by a developer (a model), in the kernel model.

## Symptom

A cached append races with another mount's. A load or splice on its own mount sees the record in place of the other mount's. If a store through an appending descriptor, as from a child process, then dirties that page, and its write-back
overtakes the WRITE, the other record is lost.

## Cause

The daemon refuses such an append only once it has seen a fill from a page fault, or from a splice through an open handle. The first one can arrive after the append has been admitted. The
append then sleeps on that page, so the fill must be answered. In 0.4.0 the same held for the first fill of any kind by another thread.

## Tests

`PageCacheRace.DISABLED_TheFirstPageFaultDoesNotShowAMisplacedAppend`

## Fixes left to try

Failing that fill turns the wrong answer into `SIGBUS`. For the loss alone, the daemon can keep the previous content of each page that is written back during the append, and restore it when the WRITE shows
its bytes.
