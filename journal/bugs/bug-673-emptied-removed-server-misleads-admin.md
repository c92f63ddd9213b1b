# Bug 673: a removed server with an empty disk misleads administrative commands

Status: fixed.

Found by the promise checker (`tests/promises`, `--edges 3 --spares 4 --seed 4102`).

## Symptom

On a healthy cluster, `admin status` failed with "shard_id=0 has no leader" and advised `declare-lost` for running
servers. `declare-lost` did not know the added servers, and `evict --site` did not know an added site.

## Cause

The leader of shard 0 stops probing a removed server. With an empty disk, that server takes a map from Raft peers only
if they are a majority of shard 0 ([bug 332](bug-332-empty-server-adopts-excluded-history.md)), and it knows only the
bootstrap servers. So it kept the bootstrap map, and gave it to the commands.

`status` surveyed the hosts of that map, which did not include the leader. It adopted the newer map in their replies,
but still judged those replies, and so believed the removed server's list of awaited servers. The other commands
checked their arguments against the first map.

## Fix

A survey that finds a newer map is repeated with the hosts of that map, unless all leaders have replied. `declare-lost`
runs a survey before it checks its arguments. `evict --site` and `credential revoke` run one before they refuse a
request because of the map.

The removed server still logs that its shards wait for servers. Sending it the map would erase a backup that is being
tested on its machine ([bug 580](bug-580-backup-test-fails-mount.md)),
and accepting a minority's map would bring back bug 332.

## Tests

`tests/reproducers/operator/emptied_removed_server_misleads_admin.py` failed for all three `admin` commands before
the fix, and passes with it.

## Cost

Each further survey takes up to 2 s while a shard has no leader.
