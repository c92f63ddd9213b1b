# Bug 144: `SIGHUP`, an ordering cycle and long host names

Status: fixed.

## Found by

A reviewer (a model) who read the code.

## How it showed

`SIGHUP` stopped a node for good. `add-edge --setup` failed after it had changed the map. By the units, a
data disk with `_netdev` made an ordering cycle.

## Cause

systemd counts `SIGHUP` as a clean exit. A certificate's name has at most 64 bytes. The units preceded
`remote-fs-pre.target`, which such a disk follows.

## Fix

Nodes ignore `SIGHUP`. A long name is shortened, with a hash. The units lost that ordering; the unit of
[bug 28](bug-028-network-stops-before-flush.md) replaces it.

## Tests

`test_nodes_ignore_sighup` in `tests/cluster/test_package.py` fails on 0.2.0 and passes now.
`test_add_edge_accepts_names_beyond_the_limit_of_a_certificate` in `tests/cluster/test_package.py` fails
on 0.2.0 and passes now. The units were not run under systemd.

## Cost

None.
