# Small writes

## Problem

A shard applied a write by reading its 64 KiB block, changing it and storing it whole. One byte in each
of 36,000 blocks, a few hundred kilobytes on the wire, became 2.2 GiB of records in one task. An
independent check saw 4.7 GiB of memory on each server and dozens of elections. Compression hid the
cost in the log for sparse files, but not in memory or CPU time.

## Options

Only the last one was built. The other figures are calculated.

| Option | Cost of one byte | Assessment |
|---|---|---|
| Blocks of 4 KiB | 4 KiB | Sixteen times the records for every large file, and a migration |
| Patches inside the block's length record | Up to 1 KiB | A 4 KiB write does not fit, and that is the usual small write |
| Disjoint extents | The data | An overwrite reads and splits its neighbors, and a block can decay into thousands of records |
| A RocksDB merge operator | The data | The leader reads its own uncommitted pages, so it would need the merge too. Replicas would stop being plain copies. |
| A numbered list of patches, merged at a budget | The data, about 40 bytes and the changed pages | Chosen. A write reads only the length record, and a block of 0.1.0 is a block without patches. |

The budget is a quarter of the block's length, and each patch counts 128 bytes more than its data. One
rule then bounds three things: a read applies at most 127 patches, a merge writes at most four times
what its patches counted, and patches add at most 25% to the space that the accounts know. Half the
length would write less for 4 KiB writes, 2.9 instead of 4.75 times the data, but would double that
unaccounted space.

The accounts still charge the length of a block. Mounts of 0.1.0 compute the same charge, and a merge
may store that many bytes at any time.

## Results

Three servers on one machine with 32 CPUs, built with `-O1`, at a load average of 52 to 88. The two
versions ran alternately. The new one also has the background store writes and the slices. Times
include the flush, and CPU time is the sum of the servers.

| Workload | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| 8,000 random writes of 4 KiB in a 512 MiB file | 9.9, 7.3, 5.7 | 1.2, 1.1, 1.3 | 19.7, 15.5, 13.6 | 1.1, 1.2, 1.3 |
| Write that file sequentially | 5.3, 5.0, 4.9 | 5.0, 4.8, 4.6 | 12.4, 12.3, 12.8 | 11.1, 12.8, 12.7 |
| Read it after the random writes | 4.4, 4.4, 4.3 | 4.3, 4.3, 4.3 | 2.4, 2.2, 2.4 | 1.8, 2.0, 2.0 |

The 36,000 single bytes now flush in 0.1 s, and no server exceeds 60 MiB.

## What patches do not solve

- The client had the same fault. An epoch kept one range for each block, so the first and the last byte
  of a block travelled as 64 KiB. It now keeps exact ranges. That also removed the early seal for files
  that the writer may not read.
- The cost is amortized. If every block is at its budget, 36,000 bytes still merge 2.2 GiB, so the
  application must be [bounded by what it writes](large-batches.md).
