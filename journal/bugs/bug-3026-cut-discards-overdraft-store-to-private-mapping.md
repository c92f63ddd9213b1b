# Bug 3026: cut discards overdraft store to private mapping

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On a full file system, a long cut discards a store to a mapping that no other mount uses.

## Cause

The write-back of a store to a page without space asked the shard for its overdraft ([bug 125](bug-125-store-on-full-file-system.md)). In a cut, the reply came only after the end of the session.

## Fix

A reply with an available overdraft already promised the session 4 MiB beyond its granted total. While its renewal is overdue, the client now charges up to that
total without a request. The shard accepts a charge within the grant and the credit, and records the excess as an overdraft. Once the client has drawn 1 MiB, a fill
without space waits for the shard.

For the same reason, a write-back in a cut no longer queries the stored lengths of uncached blocks. It pays for their full size instead.

## Tests

`tests/reproducers/leads/cut_discards_overdraft_store_to_private_mapping.py`, and `StoreOverdraft.CreditCoversWriteBacksThroughoutACut` in `tests/client/space_request_test.cpp`.

## Cost

No message changes. Servers before 0.4.1 would reject such a charge, but a mount of 0.4.1 opens a session only at format version 5. A modified client could
already obtain the credit with a request. In a cut, a write-back to an uncached block leaves the reservation of `fallocate` unconsumed.
