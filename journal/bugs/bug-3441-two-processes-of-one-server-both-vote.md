# Bug 3441: two processes with one server id can both vote

Status: fixed.

Found by an independent tester (a model), who read the code of 0.4.0. It was shown only on simulated replicas.

## Symptom

A host name leads to a second machine for long enough that its process verifies itself, and then leads back to the first on one peer. With a partition between the peers, each
process can complete a majority for another leader.

## Cause

A member recovers only at its start, so the first process never learned that a second had made promises.

## Fix

Each Raft message carries the highest incarnation that its sender has seen of the receiver. A verified member with a lower one drops its role and recovers again, like one with an
old disk. That needs the answers of peers from every majority, and supersedes the other process in turn.

A process sends its new incarnation to all peers once it is verified. A peer that receives no message from it from then on cannot tell the first process, so two machines must still not share a server id for long.

## Tests

`RaftRecovery.SupersededProcessFormsNoMajority`

## Cost

A few bytes in each message.
