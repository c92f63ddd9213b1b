# Splitting `Coherence` by state

## Problem

`fuse::Coherence` was one class with about 285 methods and 70 members, behind a header of over 830 lines. Each of its
source files could change each member. Its per-inode `Activity` record mixed the state of requests, refreshes, page
jobs, hole punches and fences, and 14 files accessed the map of those records directly.

## Design

Each member now belongs to one of nine classes; [the manual](../docs/kernel-caches.md) lists them.

| Class | Header lines | Source files |
|---|---|---|
| `Coherence` | 105 | coherence |
| `RequestTracker` | 99 | requests |
| `ReplyTracker` | 90 | replies |
| `WatchUpdater` | 93 | watches, watched_paths, watched_sizes, departed_directories, temporary_names |
| `NameCoherence` | 199 | names, moved_directories, mount_points, outdated_dentries, placeholders |
| `AttributeCoherence` | 123 | attributes, refreshes, shrinks |
| `ResizeTracker` | 131 | resizes, local_extensions |
| `PageCoherence` | 143 | pages, reads, space_releases |
| `WriteCoherence` | 192 | opens, writes, announced_writes, write_space, killed_writes, truncations, allocations |
| `RecallSequencer` | 107 | recalls, lease_expiry |

- **Nine classes, not six.** One class for pages, resizes and writes would have a header of over 400 lines. All
  classes postpone requests, so that state has its own class.
- **`Activity` is split too.** It keeps the held requests and their waiters. `Refresh`, `PageDrop`, `Fences`, erased
  pages and misplaced data are maps of their owners. The existence of an activity affects `is_size_in_use` and
  `apply_committed_size`, so an owner calls `begin_activity` before it starts work. `update_activity` asks each owner
  before it ends the activity, and then erases its `Refresh` and misplaced data.
- **One context.** `CoherenceContext` holds references to the runtime, the kernel, the inode table and the components.
  It is the private base of each component. The components call each other in cycles, so separate constructor
  parameters would repeat nearly the same list nine times.
- **No facade.** Handlers call a component, as in `coherence.get_names().look_up_entry(...)`. `Coherence` forwards only
  the eight methods of `client::UpperCache`. No class has a `friend`.

The first commit moved functions to the files of their state, and replaced each other access with a named method. Each
later commit only moves declarations into one class, and qualifies the calls.

## Cost

The split was meant to add no lines, and added about 770 to `src/fuse`: 490 in headers, 240 in the sources of
`coherence`, and 40 in handlers. They are includes, accessors, and calls that no longer fit on one line. No logic was
removed. The speed was not measured.

## Verification

- The output and exit code of `simulate_mounts -v SEED` are identical for seeds 1 to 500, at cb6330b0 and after the last
  extraction.
- `fuse_test` and the directed tests of `kernel_model_test` pass.
- The commits before the last extraction had only a syntax check of `src/fuse/coherence`.

Equal traces do not cover every path. A first version of `drop_unlocked_pages` used `page_drops_.at()`, which throws for
a file without a page job. Its traces equaled those of a nearby base for 97 of 100 seeds, with no sign of the error. It
was found by reading each changed function. That base lacked a change of the client's leases, so a comparison needs
the exact parent commit.

## What remains

- The classes are not layered: the context lets each one call the public methods of all others.
- `Request` and `KernelInode` are still records that any component can change, and hold most of the booleans.
  `Request` should have a variant per kind of request.
- `get_drains`, `get_refresh` and `find_*_resize` expose whole records for reading. The predicates on drains in
  `writes.cpp`, `announced_writes.cpp`, `refreshes.cpp` and `moved_directories.cpp` belong in `RecallSequencer`.
- `NameCoherence` and `WriteCoherence` are close to 200 header lines. Placeholders and hole punches could become
  classes of their own.
