# Review of changed tests

By a reviewer (a model) who wrote none of these changes. The verdicts come from reading the diffs and the tests at
077e18c, unless a run is named.

## Changes up to 0.2.0

| Commit | Change | Verdict |
|---|---|---|
| fc365a8 | `AnEmptySubdirectoryOfAnotherOfficeDoesNotShareItsParent` gained a 40 s wait and four creates | **Weaker.** The first creates now wait for their commit, which the name denies. It hides a cost in speed, not a wrong answer. |
| 3f304ae, 4288136 | `many_leases` never combines short release steps with idle downgrades | **Weaker**, but only for a step size that is not the default. The cost check is whole again. |
| 2b1e4d0, 07a2aa2 | The promise checker accepts `ESTALE` and `SIGBUS` of an orphan | Sound: it needs the open inode, its removal elsewhere and a later session, and docs/guarantees.md allows the result. The histories that failed earlier were not checked again, so they remain failed runs. |
| | Its writer ignores one `EIO` of `syncfs` and `fsync` after `recover` | Right for Linux, but too wide: it applies even if nothing was discarded. |
| 2dc9bcf | A create with `ENOSPC` adds no name to the model | Sound. A refused name that appears now fails the audit. |
| 327dae5 | Deltas under ThreadSanitizer | **Weaker** for races only: the path with missing bases still runs, but unsanitized. |
| 03bc18e | The test of workers per CPU skips above a load of 2.5 per CPU | It matches the product's limit, but a loaded CI run does not test those workers. |
| f5eeea6 | Blob reclamation gets 300 s | Sound. The size limit is unchanged, and no duration is promised. |
| 0573b9a | Up to seven more seed groups may reach a probe | It hides no violation. A path can become eight times rarer unnoticed. |
| aef5428, 55339f6 | A private cluster for a recall count; listings from snapshots | As strict, and stricter. |
| 27bbf0e | `race:librocksdb.so` | **Too wide.** It also suppresses a caller's race if either stack has a RocksDB frame. |
| bff4fe6 | Readers pause during a measured election | Sound. Three further failovers check the duration without the pause. |
| ffd3957 | An orphan may have an unknown version | Sound. Its times and counts must still match a recorded state, and programs see no version. |
| bb8ebd1 | An extra `msync` before a discarded store | Sound. A second store leaves the page dirty. |
| c13ac0b, 82c24f0 | Waits in two client tests | They follow deliberate changes, and each commit adds a test of the new behavior. |
| c1b8336 | A directed race assigns the kernel's size | Same assertions, but it no longer shows that real calls reach that state. |
| 98b6b98 | Listings beside a writer | A stricter answer check. The limit of six round trips now omits the listing, which is the cost of that fix. |
| cfb5d4e, da5a74b | Regression seeds | Not weaker, but any change of the schedule moves a seed off its race. |
| 7a9302a | A directed test of link counts | Only added. |
| | The simulator permits `EIO` for a name that an unreturned call changed | Sound. It applies only while that session has another loss. |
| | Six [false failures](simulation.md) of the simulator | Five are sound. The sixth is `many_leases`, above. |
| | Three [errors of the kernel model's checker](kernel-model.md) | Plausible by their descriptions: each is behavior of Linux. |
| | The exclusions for seeds 393, 4110343 and 4119461 | **They excuse product faults**: lost stores on a full file system and beside a late truncation. That these seeds pass proves no fix. |

7081d8a, which raises the idle memory estimate, was not measured again.

## Later changes

| Commit | Verdict |
|---|---|
| dbd3a0f | Stricter than its parent, which called the collector. Weaker than 0.2.0 in one respect: it does not show that an idle store reclaims space by itself. That is the collector's job, which `GarbageCollection` tests. |
| aeb1a56 | Stricter. A run of its restricted calls on a full file system showed that it would fail at random on [bug 490](bugs/bug-490-forbidden-link-gives-enospc.md). It can also fail a correct system if the machine starves a daemon beyond its lease of 3 s, or if an error is noticed over 10 s after its fault. |
| 4931558 | Stricter, and fixed seeds cannot fail at random. Its bound on the usage omits names and extended attributes, and it assumes a recovery in 2 s, so a new seed can fail falsely. |
| 2e2a99b | Stricter. Its cluster tests depend on no timing. The test of reads beside renames accepted any content that nobody had written; it now fails on that. |

## Excuses that no promise supports

| Checker | Where | Still passes |
|---|---|---|
| Promises | `may_have_expired` | A loss or `EIO` after a pause or cut that is shorter than the lease, or in a history without recorded faults |
| | `check_sharing_phase` | Every other error of a phase in which the mount was killed. Any `SIGBUS` or `ENOSPC` of a write during a fill, at any usage. |
| | `check_usable_capacity` | `ENOSPC` below 80% beside any fault |
| | `check_restricted_calls` | `ENOENT` of a forbidden call, even for an object that is never deleted |
| | `clear_write_back_errors` | One `EIO` per save after a `recover` that discarded nothing |
| | `Writer` and the readers | Errors of opening the root and of `choose_stream`, and any but `ENOSPC` of the first directory `fsync` |
| Simulator | `is_loss_permitted` | A loss of unsaved mutations in any run without short isolations. Only `check_no_expiry` limits it. |
| | `get_longest_outage` | The expiry of any client after one long outage of any node |
| | `check_longest_wait` | Any wait in a run with a fault, however short |
| Kernel model | `may_end_session` | In runs with long faults, an expiry or failed write-back on a mount that had none |
| | `finish_call` | `ENOSPC` at any usage under a capacity, except of a removal. `EIO` or `ESTALE` on a descriptor that is older than an expiry, even without a loss. |
| | `record_attributes` | Any link count, owner or ctime |
| | `create_link` | `ENOENT` for a source that other calls may remove, without a check that one did |
| | [What is not checked](../tests/kernel_model/README.md#what-is-not-checked) | Lost stores, zeros and old reads. These are documented, but break P1, P2 or P4. |

## Races in the tests themselves

- After `SIGSTOP`, tests waited until each thread of a daemon had state T. A thread that waits for its own mount stays in
  state D. That was shown with a `mknod` that holds its directory across a cut. They now use `is_daemon_stopped`.
- `test_expired_open_files.py` did not wait for the stop, so the daemon could still answer the recall.
- The test of a killed `write` loaded from a mapping while its daemon was stopped. Without a cached page it hung, as one
  run showed with an older binary. Another thread now makes the load.

## Later replacements

A second reviewer (a model) read the tests that changed between 14840dc and 144a4ff. These are weaker:

| Test | What it no longer shows |
|---|---|
| `excluded_write`, `excluded_hidden_resize` in the kernel model | Both trust a global probe of the daemon, so they can hide a needless `ESTALE`, or an `EIO` on another file. |
| The `PageCacheRace` fixture | It runs without watches. |
| `unmount_on_full_file_system_drops_saved_writes.py` | No store is discarded, so it does not guard bug 4. |
| `test_blocked_lookups.py` | The `stat` case of bug 109. |
| The control that 5caad42 changed | A plain `exec 3<lock` fails too (bug 510). |
| The test of bug 10 | A caller from another PID namespace. |

A third reviewer (a model) judged two changes of cdd6763 looser, and both were then tightened as it proposed. One old
`stat` is still an expected failure (bug 537), and the test of a wrong clock allows 250 ms for a round trip.
`test_blocked_lookups.py` now needs root.

## Replacements after 5698e82

Five independent testers (models) read the changes up to c432cc44. These are weaker:

| Test | What it no longer shows |
|---|---|
| `excluded_truncation`, `excluded_fill` in the kernel model | `ESTALE` of a hidden truncation beside any remote resize, and `EIO` beside a killed write |
| Uses of an old name in `test_watches.py` | `rmdir` has no case, and `statvfs` may detach a mount. |
| The test of stores during a punch | Its expected failure accepts any assertion, and has no hidden caller. |
| The test that 2881b324 changed | It sleeps before `msync`. |

`recovered_rename_skips_watchers.py` sleeps for 5 s, which hides bug 597. `fsck_misses_defect_beside_other_shard.py`
also passes if `fsck` gives no result in time.

`test_saving_or_moving_another_file_keeps_the_mapped_pages` failed once, and then passed 312 times. The probable cause is
the proactive reclaim of that kernel, so the test now locks its pages. A tester judged that as strict.

## Replacements from 988e5f02 on

By a reviewer (a model) who wrote none of the changes in this table.

| Commit | Change | Verdict |
|---|---|---|
| 988e5f02 | The script of bug 559 writes until its caches are full | As strict: its precondition and its limit are the same. The timeout of the fill then included the writes, so it is now 150 s. |
| 988e5f02 | The script of bug 351 counts a caller that has not ended after 90 s as that bug | **Weaker, and undone.** With `--cut-office`, any hang was an expected failure. |
| 29bc5044, 1f7f65c9 | Each reproducer has its own tmpfs, except four that showed their bugs less often there | Same assertions and limits. **Weaker** for races that need a slow sync, unless the script blocks a disk itself. Only the scripts of bugs up to 148 were compared. The cluster tests still use a disk. |
| 5278ec29, 801b1b3d | The overdraft scripts get 350 s, and the flush of bug 591 gets 120 s | **Weaker, and undone.** A stall of minutes passed. On a tmpfs they need less than half of their old limits. |
| 6b62aa68, f3786646 | Three tests drop pages by a seek from the end | As strict. A seek from data no longer drops them. |
| f3786646 | The expected failure of bug 25 is not strict | It accepts no further fault, but would not report a fix. |
| 064b073d | The expected failure of bug 9 accepts only its last check | Stricter. |
| 13a1eedd | The test of bug 43 deletes the local list of revocations | As strict, and a new case uses that list. The script of bug 661 deletes it too, so that the list cannot replace its fix. |
| 7cb2ad2b | The orphan that survives a revocation has a writer, not a reader | It follows the fix of bug 667, and a new test has the reader. |
| 46dc016c | The script of bug 582 is an expected failure again | The script is unchanged. Its fix was undone, because it returned zeros. |
| 2d9b6808 | A refresh in the kernel model also returns the link count | As strict. It mirrors `decode_status`, and no check has changed. |
| 4da4ad79 | `warmup_fails_on_bind_mounted_file.py` uses a disk again | As strict as before 29bc5044. |
| be1a5b2c | `add_restricted_client` takes a site | As strict. Its earlier callers keep the first site. |
| a1ec0d30 | The description of `io_uring_write_zeroes_saved_append.py` | Its code is unchanged. |

Such a hang of the script of bug 351 occurred in 5 of 15 runs. Four were inspected, and none had a slow `rename`. The
lookup that should be unrelated waited in the root, behind it an invalidation waited for a directory's lock, and the callers
continued once the cut was healed. That matches [bug 109](bugs/bug-109-blocked-lookup-blocks-siblings.md). The script now opens that lookup's parent
before the cut. Of 24 runs none hung, and 11 showed bug 351.

At 2e7b8d70, at load averages above 100 on 32 cores, `io_uring_write_zeroes_saved_append.py` took 22 to 150 s, and exceeded its
timeout of 120 s in 1 of 12 runs. That run was not traced. In others, single appends took up to 3.4 s. With the fix of
[bug 702](bugs/bug-702-unknown-writers-fail-fills.md), 12 runs took 23 to 42 s. The timeout is unchanged.

## Tests that had never been seen to fail

Each fix of bugs 7, 24, 27, 45, 312, 332, 401 and 620 was disabled in turn at 988e5f02, and the GoogleTests that its journal
names for it failed. Bugs 118 and 527 got tests that fail without their fixes.

`fsck_misses_defect_beside_other_shard.py` now also needs a result from one `fsck` that began beside the writer.

The scripts of bugs 79 and 139 fail on 0.2.0 only with that release's `packaging/mount.epochfs`. That of bug 95 fails there
only in some runs. With `--read-only`, that of bug 125 guards against a failed attempt, and passes on 0.2.0.

## Exclusions of the kernel model

The model no longer excuses a lost store beside a late truncation, or into a page whose WRITE has no reply. None of 20,000 seeds
needed either exclusion. The other exclusions belong to known issues, and stay. So do the other weaker tests above.

Five of those seeds fail at 988e5f02 for other reasons, and CI runs none of them:

| Seeds | Failure |
|---|---|
| 5996 | An old time of a directory after a killed `link` |
| 8470, 6000003660, 6000007482 | `EIO` of a load, a store and a write. Not traced. |
| 6000008880 | `ENOSPC` of a read. Not traced. |

## Changes from 2d2b3ca to 1f7497d

Independent testers (models) read them, and found no earlier test weaker. Undoing a part of the fix of bug 761 had removed three
cases of `unsaved_mutation_test.cpp` whose behaviour remains. They were restored for `sync=always`, without a second review.
