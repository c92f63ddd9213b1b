# Bug 275: after add-server on a full cluster, every create gets ENOSPC

Status: fixed.

## Found

An independent tester (a model). `df` grew from 60 to 80 MiB, and no file could be created.

## Cause

A new object goes to the new shard, but its entry needs the shard of its directory. No placement helps: with three
old shards of three replicas on four servers, one server keeps all three and stays full.

## Fix

While another shard has space, the pool lends up to 1/32 beyond a full server's capacity, in loans of at most the
cost of one entry. The disk headroom and the configured capacity still apply. A file on an old shard still cannot
grow, apart from writes of that size.

## Tests

`tests/reproducers/operator/added_server_gives_no_usable_space.py` failed on 7081d8a and passed with the fix, in one
run each. It now reaches 100% of the new size. `ServerCapacity.AddedServerTakesNewFilesOfADirectoryOnAFullServer`
also checks the accounts.

## Cost

The overdraft comes out of the server's reserve. A creation that uses it takes a round trip.
