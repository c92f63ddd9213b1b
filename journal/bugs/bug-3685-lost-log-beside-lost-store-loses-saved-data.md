# Bug 3685: damage in one replica's log and in another's store loses saved data silently

Status: fixed.

Found by an independent tester (a model).

## Symptom

One of three replicas is far behind. At a start, the second one loses its log and the third its store, by passing read errors or by flipped bits.
The shard starts without a saved file, although the third log has it. `admin status` says `healthy`, and `fsck` says `clean`.

## Cause

A follower without a store reports no position. The member without a log therefore counted as complete at the position of its store,
won the vote of the outdated member, and overwrote the intact log.

## Fix

A member without a store reports its log in two further fields, which a member that has lost entries uses, and since bug 3885 every member. It requires their position, so the intact log
wins the election and is passed on. If that log begins after the end of all usable ones, the member does not take part, and its retired log can still move back.

Counting a member without a store as one that has lost entries was rejected: the shard would wait for an operator where the log suffices.

## Tests

`tests/reproducers/faults/read_errors_in_log_and_store_lose_saved_file.py` and `RaftRecoveryWithoutALogAndAStore.*` fail without the fix.

## Cost

Two fields in `RaftStatusReply`. Servers of earlier releases do not send them, which was [bug 3947](bug-3947-unreported-log-of-old-server-is-overwritten.md).
