# Bug 3406: a call that loses two races with changes on its own mount gives `ESTALE`

Status: open.

Found by a developer (a model), with variants of bug 3334. An independent tester (a model) had seen the case of ACLs.

## Symptom

While a process moved a directory into a closed one and back as fast as it could, up to 1 in 1,000 calls beneath it gave `ESTALE`. While it added and removed an ACL, about 1% did. The fix of bug 3626 has raised that share, from 0.2% to 1.4% in two runs of each build.

## Cause

The kernel restarts a call once. The daemon cannot tell a walk that has only been preempted from one that has waited, so it restarts both (bug 3029). It also restarts a
permission check that has read the mode before the removal of an ACL.

## Attempts

The [unmerged change](../unmerged-changes.md) `attempt-3406` has two changes:

- After the second race with a move, a request on an object gets `ENOENT` if the name by which the restart has found it is absent. A LOOKUP or a change of entries cannot, because the kernel would apply that error to its own name.
- The removal of an ACL restarts no permission check if the mode has never changed beside an ACL.

With both, the script gave no `ESTALE` in 4 of 4 runs, and 1,000 seeds of the kernel model passed. It was too late for an independent test of this change to permission checks, so it is not merged.

## Tests

`tests/reproducers/permissions/local_moves_give_estale.py --ancestors` is an expected failure, and a race.
