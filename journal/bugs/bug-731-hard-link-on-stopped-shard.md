# Bug 731: a hard link on a shard without a leader blocks restricted readers

Status: fixed.

Found by an independent tester (a model) who tested the fix of
[bug 669](bug-669-hard-link-blocks-restricted-reader.md).

## Symptom

A restricted mount could not read a file while the shard of another link's directory had no majority.

## Cause

`PathCheck` asked about the remote ancestors of all links and waited for every answer, even if one path was searchable.

## Fix

After a second, and after each later answer, the check cancels its remaining calls if all required objects are
reachable without them. It then decides as usual, including the test for outdated answers. A missing answer makes no
directory searchable and causes no denial.

## Tests

`tests/reproducers/faults/hard_link_on_stopped_shard_blocks_restricted_reader.py` failed before the fix and passes
with it. `ContestedHardLink.WaitsForAnAnswerIfTheLocalLinkIsUnreachable` covers the case that must still wait.

## Cost

Each such request takes at least a second during the outage. By the code, a check still waits if one remote shard has
the directories of both links, and an ancestor of only one is on the shard without a leader.
