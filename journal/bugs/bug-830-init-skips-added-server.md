# Bug 830: a repeated init keeps the old cluster file of added servers

Status: fixed.

Found by an independent tester (a model).

## Symptom

A server was added with `--setup`. A bootstrap server's address then changes, and `init` is repeated. It neither updates nor
mentions the added server's directory. After a restart from `setup/`, that server has the old address, and an import
that needs both servers hangs. By the code, `lease`, `capacity` and `rebuild_delay` stay old there too.

## Cause

`list_bundles` in `cli/init_command.cpp` covers only the nodes of the cluster file.

## Fix

`init` also replaces `cluster.toml` in each other server or edge directory whose options have `--listen`, and prints its path.

## Tests

`tests/reproducers/operator/init_skips_added_server.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

`init` contacts no machine, so it also lists the added nodes that were removed since.
