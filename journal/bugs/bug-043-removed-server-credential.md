# Bug 43: a removed server's credential could not be revoked

Status: fixed, except for a limit.

## Found by

The project's own journal listed it as a limit.

## How it showed

`credential revoke` refused the role, and the credential gave access to all data.

## Cause

Only the leaders checked revocations, and only for clients and edges.

## Fix

The transport of every node keeps the revocations that servers send. It refuses a revoked server in both
directions, and closes its connections. Servers and edges load the list at their start; see [bug
39](bug-039-restore-cancels-revocations.md). The command first connects to every member, and refuses if
one presents that credential or does not answer.

A mount keeps the list in its state directory (`test_a_remount_refuses_a_revoked_server`). A mount or an administrative
command first asks all listed addresses, and adopts the ids that at least half of the answers contain. A revoked server
can therefore neither hide its id nor outvote two members.

`credential revoke` also adds a server's id to a file beside its `--credential`, with the suffix `.revocations`. Each mount and
command reads that file of its own credential, and needs no member for those ids.

## What remains

A new mount or a command without that file trusts a revoked server if no member answers within 3 s of its start, or if most answers are
from revoked servers. It must work with one running server, and has no other source of the list.
`test_a_command_refuses_a_revoked_server_at_a_listed_address` has that case as an expected failure. Edges of older
releases accept a revoked server.

## Tests

`test_credential_of_a_removed_server_can_be_revoked` in `tests/cluster/test_revocation.py` fails on 0.2.0
and passes now. `RevokedServerLosesItsConnectionsAndGetsNoNewOne` in `tests/net` passes.
`test_a_command_refuses_a_revoked_server_at_a_listed_address` failed without the survey, and passes. In its case with the file, a new
mount took the revoked server's answers before the fix, and now refuses it.

## Cost

All members must be up and run 0.3.0 for such a revocation. The start of a mount or command takes one more handshake,
or 3 s if half of the listed servers are silent.
