# Bug 45: a cut mount sends data to a revoked edge

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

An edge that was revoked during a cut, and started after the lease, received a file.

## Cause

The client filled each reconnected edge, although it could not learn of revocations.

## Fix

Without a valid lease, a client encrypts each epoch that it sends to an edge, with AES-256-GCM. It draws the key for
each session, and the home shard stores it with the session. A recovery or an export decrypts the epochs. So a cut
client can refill every edge, and a revoked one learns only their sizes.

## Failed attempts

Sending nothing to an edge that connected after the lease lost saved data (bug 292). Filling such an edge only if the
others were no majority left the leak in that case, and caused bug 455. That mechanism is deleted.

## Tests

`tests/reproducers/permissions/cut_mount_sends_to_revoked_edge.py` showed the bug on 0.2.0 for the tester, and
passed in one run with the fix. So did the script of bug 292. `RefillAfterTheLease.*` replaces the disks of all edges,
and checks the messages, the recovery and the export. `EpochEncryption.*` covers wrong keys and damaged epochs.
The first test of `RefillAfterTheLease` fails without the encryption, and the second without the decryption for an export.

## Cost

`OpenSessionRequest` and `SessionRecord` have a new field, and an epoch has a third encoding. Only servers of format
version 3 get them, and edges of any release store them. Nothing is encrypted while the lease is valid.
