# Bug 3703: `fsync`, reads and creations hang on an overdrawn shard

Status: fixed.

Found by an independent tester (a model), who tested the fix of [bug 3700](bug-3700-appends-take-overdraft.md). The code before that fix hangs too.

## Symptom

On a full file system, processes store to holes through mappings, and another repeats a refused creation. Calls then wait for a grant until space is freed.

## Cause

A request had an inode in its total: its own, or that of an earlier request. The overdraft for another write-back then covered its bytes. The shard regarded the remaining inode as obtainable,
and so never refused the request. But it asked the pool for the overdrawn bytes as well, and the pool lends all or nothing.

## Fix

The demand includes the overdrawn bytes only if the request needs bytes.

## Tests

`StoreOverdraft.WriteBacksBesideARefusedCreationEnd` fails without the fix. With one write-back instead of two, the simulator did not show the bug.

## Cost

None.
