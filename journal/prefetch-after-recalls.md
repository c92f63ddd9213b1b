# Prefetches after recalls

## Problem

Replacing one header twice stalled 603 readers for up to 34 s. The writer's prefetch for changes took the unchanged headers.
Each reader's misses then doubled a window whose scope was the root, so it prefetched 170,000 objects and used 400.

## Options

| Option | Result |
|---|---|
| A miss after a recall drives no prefetch | Not built. A build after another mount's checkout would miss on each changed file. |
| It drives a separate stream, whose count restarts after 1 s | Chosen. Only recalled directories can widen its scope. |
| A prefetch for changes never recalls from readers | Not built. `rm -r` of a tree that others have read would take a recall per file. |
| It spares objects with two or more other holders until 32 misses in one burst | Chosen. A takeover from one mount is unchanged. |

With 30 mounts beside 1 million unused files, three replacements made each reader prefetch 77,816 objects in 0.3.0, and 0 now
(one run). Reading 23 files again on all 30 mounts took 1.3 to 1.6 s, including the start of the processes, at a load average of 75.

Each rule has a test in `tests/client/prefetch_contention_test.cpp` that fails without it. Without the separate stream, a reader there
prefetches all 3,030 unused objects.

## What remains

- The first reads under three top-level directories still prefetch 34,000 objects of the root's other trees.
- A shard has no measure of its load. As before, the prefetches of one pass share one budget and follow the operations.
