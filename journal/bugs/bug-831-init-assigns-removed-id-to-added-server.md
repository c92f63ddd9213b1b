# Bug 831: a repeated init assigns a removed server's directory to an added server

Status: fixed.

Found by an independent tester (a model).

## Symptom

A removed bootstrap server's entry in `servers` is overwritten with an added server's address, as docs/operations.md
allows. A repeated `init` says to copy `server-0/` to that machine. With those files the server exits: "the data
directory belongs to another node". `init` also replaces the removed server's revoked credential with a valid one.

## Cause

`write_node_bundles` takes a new address for the same server, although `server-1/address` has that address.

## Fix

`init` skips a server of the cluster file whose address is in the `address` file of an added server, and says so.

## Tests

`tests/reproducers/operator/init_assigns_removed_id_to_added_server.py` showed it in 3 of 3 runs.
The control passed in 3 of 3. The script passes with the fix.

## Cost

If a bootstrap server takes the address of a former added server, that directory must be deleted first; the message says so.
A directory without an `address` file is not recognized. A repeated `add-server --setup` writes that file.
