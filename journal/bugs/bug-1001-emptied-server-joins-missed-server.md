# Bug 1001: an emptied server follows a server that a restore has missed

Status: open.

Found by an independent tester (a model).

## Symptom

A restore misses one server, and empties one that was added since the backup. The emptied server then opens replicas by the
abandoned cluster map. After the missed server is restored, as docs/operations.md says, the emptied one still cannot join:
it stays `down` after `admin add-server`. Its log advises to empty it again. No data is lost.

Release 0.3.0 has no `epochfs restore`.

## Tests

`tests/reproducers/operator/emptied_server_joins_missed_server.py` showed it in 2 of 2 runs. The control passed.
