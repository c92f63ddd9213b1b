# Bug 3363: concurrent changes of a pack are refused

Status: fixed. Packs are off by default.

Found by an independent tester (a model), in 40,000 new seeds of `simulate`.

## Symptom

At edc627d0, a replica refuses a request of its leader with `EBUSY` in seeds 7101463, 7110011 and 9231952. The leader then suspects that healthy server for up to 5 s, and repeats the request later.

## Cause

Only one thread at a time may change a pack, and `PackHolder` enforced that by a refusal. But the leader's repairer and collector work independently: each repair marks its copy for a release, so another
repair's write can meet that punch.

## Fix

`PackHolder` queues the changes of each pack, and runs them in the order of their arrival. With this change on edc627d0, the three seeds pass.

## Tests

`PackHolder.RunsConcurrentChangesOfAPackInTheirOrder`

## Cost

A queued write keeps its data in memory until the previous change of its pack is complete.
