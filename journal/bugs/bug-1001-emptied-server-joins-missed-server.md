# Bug 1001: an emptied server follows a server that a restore has missed

Status: fixed.

Found by an independent tester (a model).

## Symptom

A restore misses one server, and empties one that was added since the backup. The emptied server then opens replicas by the
abandoned cluster map. After the missed server is restored, as docs/operations.md says, the emptied one still cannot join:
it stays `down` after `admin add-server`. Its log advises to empty it again. No data is lost.

Release 0.3.0 has no `epochfs restore`.

## Cause

By the code: an empty server has no cluster id, and the restored servers do not know its address. `confirm_history` counts the server itself, so the
missed server's offer completes a majority of the abandoned placement.

## Fix

`epochfs restore --emptied` stores the plan's cluster id in the emptied directory, and the procedure now has that step.

| Rejected option | Reason |
|---|---|
| `confirm_history` omits the server itself | An emptied server with one surviving peer would get no map. A missed server can also be a majority alone. |
| A restored server's probe makes it erase its replicas | An added server that is in the backup but was missed would lose the last copy of the abandoned changes. |
| `restore` accepts any empty directory | It would no longer report a backup that was not copied. |

If the operator also omits that step, the server takes the abandoned map, but its replicas receive no entry. On a probe of the cluster that replaces its own, a server
now erases its replicas if all of them are empty, and takes the new map. One that holds any entry or retired file stays as it is, and is refused.

## Tests

`tests/reproducers/operator/emptied_server_joins_missed_server.py`, with and without `--emptied`.

## Cost

None.
