# Bug 3448: `replace-server` loses saved files if the leader has undetected damage

Status: fixed.

Found by an independent tester (a model).

## Symptom

Each new replica copied the leader's store with its holes, and each old one was erased at once. About 500 of 1,000 files then gave `EIO`, although only one disk was damaged.

## Cause

A change of the membership counted a replica with damaged keys as caught up.

## Fix

Each append reply says whether the follower has damaged keys that a peer may supply. A new copy says so until it has examined its store. While the leader or a remaining voter has such keys,
no voter is removed, unless that one is too far behind to supply any. Keys that no replica has do not delay a move.

## Tests

`RaftDamage.VoterStaysUntilTheRemainingOnesAreRepaired` and `DamageOfAllMembersDoesNotPreventAMove`. The tester's script passed with its 1,000 files, in 169 s.
`tests/reproducers/core/replacement_erases_replicas_before_repair.py` has 120, and showed the bug in 1 of 2 runs without the fix.

## Cost

A move waits for the repairs, at 20 to 40 separate keys per second.
