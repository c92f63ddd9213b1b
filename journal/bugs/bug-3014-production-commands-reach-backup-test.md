# Bug 3014: commands and mounts for production reach the test of a backup

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Commands and new mounts for production reach a backup test at a retired address. `import` and `close` succeed there, and
`credential revoke` succeeds without revoking in production.

## Cause

A client without a session names no cluster id, and takes its map from the first address that answers. A test has the credentials of its
original, so nothing told the client which of the two it wanted.

## Fix

Each process knows whether it belongs to a test: from `backup_test` in its cluster file, or from the mount option. Such processes negotiate an
ALPN protocol, and close a connection without it before any message. That one rule covers both directions, every service, edges and empty servers. It
also holds against a production process of 0.3.0 or 0.4.0, which negotiates nothing. A server refuses to start if the key contradicts its stored plan.

`restore` adds the key when it applies a test's plan, so the procedure of 0.4.0 still works. It does so only after the backup has shown that the file has other
addresses than the original. When it only writes a plan, the file could be production's.

## Options that were rejected

- Refuse all addresses of the backup's map in `restore --test`. That misses a server that was added and removed after the backup, a second name of a
  host, and the reverse direction.
- A field in the hello. The acceptor does not answer a hello, so a test's command would act on a production server of 0.4.0.

## Cost

A test's mounts need an option. A test that still runs 0.4.0 accepts production's commands, so the changelog says to stop it. Two tests are kept apart only by
their cluster ids, as before.

## Tests

`tests/reproducers/operator/production_commands_reach_backup_test.py` and its option `--mount`; `BackupTestConnectsOnlyToItself`; `test_a_command_or_mount_for_the_test_refuses_the_original`.
