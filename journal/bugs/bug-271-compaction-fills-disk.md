# Bug 271: rewriting small files fills a server's disk, and all writes hang

Status: fixed.

## Found

An independent tester (a model). At 74% usage of a 400 MiB disk, tables took all space. Deletions and a restart did
not help.

## Cause

RocksDB used its default level sizes on any disk. A compaction of level 0 rewrote all tables, and waited for space
while it held its partial output.

## Fix

- The disk budget sets the size of the base level, of a compaction step and of a table: 1/32 of a replica's reserve,
  at most 48 MiB.
- A store stalls its writes while an overdue compaction of level 0 needs more than half of its share of the
  temporary space.

## Failed attempts

The first part alone passed the script. At 95% usage on an overloaded machine it still filled the disk in two of
three runs. Compactions have a low CPU priority, and RocksDB stalls writes only at 40 files.

## Tests

`tests/reproducers/operator/rewritten_small_files_fill_disk.py` failed on 7081d8a and passed with the fix, in one
run each.

## Cost

Level 0 is compacted at 48 MiB in place of 256 MiB, so a large store has up to one more level. This affects the
commits of a build on the servers, and was not timed.
