# Bug 109: one lookup that waits for a cut office blocks its sibling trees

Status: open.

An independent tester (a model) showed it. While one `stat` waits for a cut office, a `mkdir` in the same directory and
a read in a sibling tree block too.

Inferred: the waiting lookup holds the directory's lock in shared mode, the `mkdir` queues for it, and later lookups
queue behind the `mkdir`.

No fix has been attempted yet. `tests/reproducers/sharing/blocked_lookup_blocks_sibling_trees.py` is an expected
failure.
