# Bug 3304: `admin status --wait` succeeds while a restarted bootstrap server is still opening its storage

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/operator/status_wait_ignores_starting_server.py`

- **Symptom.** It prints `down`, `degraded` and `settled`, and exits with 0 after 2 s. A rolling restart then stops the next server, and saves block.
- **Promise.** CHANGELOG.md, Upgrading: "`systemctl start` ... returns before its storage is open. Scripts wait with `epochfs admin status --wait`", and so U2.
  journal/bugs/bug-1202 relies on it too. C10 itself names only added servers.
- **Trigger.** A bootstrap server needs over 2 s to open its storage, or fails to. The script pauses it after `READY=1`.
- **Runs.** 2 of 2. The control passes.
- **Cause.** `has_unfinished_server` (src/admin/membership_report.cpp) ignores an unreachable server below `bootstrap_server_count`, and a server listens only once its storage is open.
- **Fix.** Wait for every active server that is not `lost`.

## Tests

`tests/reproducers/operator/status_wait_ignores_starting_server.py`
