# Bug 3990: the kernel model omits the inode that a request addresses

Status: open. It is an error of the model, and does not affect the daemon.

Found by a developer (a model), with the kernel model.

## Symptom

At c0d5776e, `simulate_mounts -v 2000000108873` reports a stale read: a load misses another mount's mapped store.

## Cause

1. A killed cached write extends the file, so the next write-back of its page is deferred as in [bug 3600](bug-3600-stalled-append-overwrites-record.md).
2. A program stores to that page.
3. The announcement of the write ends. A second write-back, with the store, arrives before the next poll of the deferred one.
4. The second write-back is applied first, and the deferred one then restores the previous data.

`RequestRunner::run_attempt` prevents step 4: a request waits while `has_due_write_back(addressed_inode_id)` is true. That id comes from
`FuseChannel::dispatch_request`, which `tests/kernel_model/substitutes/fuse_channel.cpp` omits. So it is 0 for each request of the model.

In a debugger, all 771 of those checks had the id 0. With the file's id in the first check of each WRITE, the second write-back waited,
and the seed passed.

The model therefore never tests that wait, the `locked_id` of `run_after_write_back`, `fail_requests_for_inodes`, or the use of the id in `process_checks.cpp`.

## Proposed fix

Not built. `FuseConnection::queue_request` passes the node id of its request to the channel before it calls the dispatcher, and each sender supplies that id.
Doing so only for WRITE covers this seed. Either change alters schedules, so all seed ranges of `./test.sh` need a new run.

## Tests

None yet. The seed belongs in `kRecordedSeeds` after the fix.
