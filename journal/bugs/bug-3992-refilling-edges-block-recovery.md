# Bug 3992: unfilled edges block a recovery although another edge has every epoch

Status: fixed. It was a regression of the fix of [bug 3946](bug-3946-recovery-accepts-unfilled-edge-log.md), and no release has it.

Found by an independent tester (a model).

## Symptom

One edge has a corrupt log, a second was down, and the third has every epoch. If the mount died during their refill, the recovery never ended. Nor did it for a running mount of 0.3.0 or 0.4.0 after a long cut.

## Cause

Each unfilled log counted as a lost disk, whatever the others had. A fenced log is never filled.

## Fix

An edge reports the sequence that its log must reach, unless that is committed, and the end of its log. It counts as lost only while no log reaches that sequence.

## Tests

`SessionEnd.ARecoveryAcceptsUnfilledLogsIfAnotherHasTheirEpochs` fails without the fix. With it, the tester's script passed those three cases and that of bug 3946, once each. No tester has tried this fix.

The test of bug 3946 was wrong: the simulated network delivered the dead writer's commits after the partition, so it expected a wait although nothing was missing. It now drops those commits, and keeps its assertions. Nobody else has reviewed that change.

## Cost

One more transmitted field. The recovery still waits if no edge has the last epoch that the mount had sealed.
