# Bug 3680: a damaged log that ends with a compaction record counts as complete

Status: fixed. Release 0.4.0 has the same code.

Found by a developer (a model) who wrote the missing test of bug 3340. It was shown in the Raft simulator, not on the real programs.

## Symptom

The last entry of each log of a majority is damaged, and a compaction's record follows it. The shard starts without the entries after that
compaction's base, instead of waiting for the operator. If the damage is a passing read error, the intact logs are abandoned too.

## Cause

A start keeps the records after the damage. The compaction's record has a base and a complete hard state, so that suffix looked like a log without further entries.

## Fix

A replay that meets such a record without the entries that it kept knows that the end is lost. The member then records lost entries, and keeps the link
to its retired log. A compaction that keeps no entry says so with the existing `discards_all_entries`.

## Tests

`RaftRecovery.MajorityThatLostTheEntriesAfterItsBaseElectsNoLeader` and `RaftLogTest.SuffixWithoutTheEntriesAfterItsBaseIsIncomplete` fail without the fix.

## Cost

An intact log of an earlier release can consist of only such a record, if a segment begins with it. Beside an old `damaged/`, its member then counts as
having lost entries until it has caught up. A majority of such members waits for the operator.
