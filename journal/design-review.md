# Design review

A model that wrote none of the code reviewed the tree shortly before the first release. It read the
newest protocol code, and checked the rest with scripts. It did not read every file.

## Protocol code

| Code | Result |
|---|---|
| Hot directories | One defect, fixed: refused requests of a restricted credential made any directory hot, and its readers saw a new modification time. See [hot-directories.md](hot-directories.md). No path was found on which a hot directory is destroyed or its status is leased exclusively, so its two `CHECK`s hold. Snapshots are added only for required ranges, after the path check. |
| The holder query | A restricted credential cannot resolve names with it, but learns which sessions lease any inode id. A path check would recall the ancestors, and `status` must answer while a holder is unreachable. It now needs a lease of its own on the object. The writer that it waits for still appears among its blockers. |
| Declined recalls | No defect found. A release can only lower leases, and a required recall that a declined one covered is sent again in the next pass. |
| Sliced validation and credits | No defect found. Releases are held until the sliced part is applied. |
| Folding | It runs on epochs that a client wrote to an edge, and its `CHECK`s require well-formed input. Both such callers parse each epoch first and check its sequences. |
| Moving to another home shard | No defect found. The lease is invalidated in the task that finds the session idle. |

These results come from reading. Only the defect has a new test.

## Structure

| Check | Method | Result |
|---|---|---|
| Dependencies | The includes between the directories of `src/` | `import` and `local_cluster` included `fuse`. The mount table, loop devices and process functions moved to the new `system`, and the `stat` conversion to `client`. Now only `cli` includes `fuse`, and there is no cycle. |
| One job per file | Reading, and line counts | `fuse/host_resources` had four jobs and was split. The longest source file has about 360 lines. |
| Dead code | cppcheck; symbols that no other object file uses; names and message fields that occur only where they are defined | One unused accessor in the simulation, removed |
| Repeated logic | Equal runs of lines, equal function names, and similar token sequences | One constant was merged, and one of two unrelated functions with the same name was renamed. |
| Documentation | Links, paths, metric names, alert names and cluster file keys by script; options against `--help`; a sample of the constants | The record prefixes of sessions and space were missing, and a few statements were outdated. |

## Left as it is

- `retry_while_disk_is_full` exists for `Result` and for RocksDB's `IOStatus`. One template would need
  a predicate and save three lines.
- Three places lock a directory with `flock`. One blocks, one polls with a timeout, and one fails at
  once.
- The grant planner and the hot directory policy each test in one line whether a range is a single key.
- `scenario/load_client` and `import/target_writer` have similar short wrappers of client operations.
- `PathQuery` names both the message of the holder query and the input of a path check.
- The change set fuzzer folds one epoch, so it rarely reaches the merging of an object's changes.
