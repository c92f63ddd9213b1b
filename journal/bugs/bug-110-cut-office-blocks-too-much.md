# Bug 110: a cut office blocks more than it was changing

Status: partly fixed. The rest is open.

## Found by

An independent tester (a model).

## Symptom

Other offices waited for shared directories, for files that the cut office had never changed, and for files
that it had changed long ago.

## Cause

Pins and edge backing were lowered only when the whole session was idle.

## Fix

A sweep lowers them per object: 30 s after its last change, and after 1 s if no change has used them and the
session has stopped changing further objects. A pin lasts 30 s after the last mutation beneath it, or 1 s
after a pending one. Objects that the session created keep their edge backing.

The leases of evicted objects are lowered at once. One pass in 30 s also lowers the unused leases of a session
that keeps changing further objects.

Edge backing now ends 2 s after the last change; see [idle edge backing](../idle-edge-backing.md), which also times a build.

## What remains

What a busy session has prefetched for changes since that pass still blocks the others. A change can return
locally and be saved on the edges only under an edge-backed lease. During a cut the servers cannot know which of
those leases were used. So either the first change of each file takes a round trip, which would make an
incremental build or `rm -r` take hours, or some unchanged files are blocked.
`SessionEnd.ABusyClientOfACutOfficeBlocksNoUnchangedFile` is an expected failure.

## Tests

`tests/reproducers/sharing/cut_office_pins_shared_directory.py` and
`tests/reproducers/sharing/cut_office_blocks_unchanged_files.py` and
`tests/reproducers/sharing/cut_office_blocks_old_change.py` showed the bug on 0.2.0 for the tester, and passed
in one run with the fix. `SessionEnd.ABusyClientOfACutOfficeBlocksNoEvictedFile` and
`SessionEnd.ABusyClientOfACutOfficeBlocksNoFileThatItPrefetchedLongAgo` fail with their parts disabled.

## Cost

On the path of a build in a tree that its session did not create: after a pause of 1 s, and every 30 s,
prefetched leases must be fetched again, and lowering a pin flushes the backlog. Not timed.
