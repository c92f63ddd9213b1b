# Bug 3406: a call that loses two races with changes on its own mount gives `ESTALE`

Status: open.

Found by a developer (a model), with variants of bug 3334. An independent tester (a model) had seen the case of ACLs.

## Symptom

While a process moved a directory into a closed one and back as fast as it could, up to 1 in 1,000 calls beneath it gave `ESTALE`. While it added and removed an ACL, about 1% did.

## Cause

The kernel restarts a call once. The daemon cannot tell a walk that has only been preempted from one that has waited, so it restarts both (bug 3029). It also restarts a
permission check that has read the mode before the removal of an ACL.

## Attempts

None was built. `ENOENT` would be a valid answer to the second race with a move. But the kernel turns that error from a LOOKUP into a creation, and unhashes the source of a
RENAME. Letting the call pass would reopen bug 3029.

The ACL race is harmless if the mode has not changed with the ACL. The mount keeps no history of the mode that would prove that, and a wrong guess exposes data.

## Tests

`tests/reproducers/permissions/local_moves_give_estale.py --ancestors` is an expected failure, and a race.
