# Audit of 0.4.0's journal and history

Two reviewers (models) read the journal and the commits of 0.4.0, and listed the defects that its known issues omitted or understated. They ran nothing.
Testers and developers (models) then tried the worst. A state with a number refers to the file in [bugs/](bugs/), which says whether that bug is fixed.
A documented limit was not run unless its row says "shown".

## From the journal

| Id | Suspicion | State |
|---|---|---|
| J1 | `umount` without the helper, while another mount namespace has the file system, saves nothing. | Bug 3019. |
| J2 | A repeated `syncfs` succeeds before Linux 6.18 after the daemon's death. | Bugs 3009 and 3464. |
| J3 | `umount -l` and `umount -f` do not flush before they return. | Documented limit (deployment.md). |
| J4 | On a full file system, stores to the last pages of many extended files exceed the overdraft. | Tried, not shown: with 900, 1,200 and 2,500 extensions, each store was refused or saved. |
| J5 | An asynchronous append beside a store shows at the old end, and data is lost. | Bugs 3007, 3222 and 3500. |
| J6 | A store during an unaligned or repeatedly outdated hole punch is erased. | Bug 9. |
| J7 | The `mmap` of an `O_APPEND` descriptor drops pages that a direct read is filling. | Bug 11, shown: 8,750 of 16,384 pages were lost. A 32-bit ARM reader: NOT TRIED. |
| J8 | A cut discards stores to a mapping that no other mount uses. | Bug 3026, on a full file system. Beside a shared mapping: tried, not shown in 3 runs. |
| J9 | An extension zeroes another mount's data if its page job gets no CPU. | No bug in the kernel model: `AnExtensionZeroesNoDataWhileItsPageJobWaitsForAStarvedThread` covers it. |
| J10 | A store in `damaged/` has the only intact copy of a block, and can be deleted. | Bugs 3021, 3022 and 3202. That no command reads such a store is a documented limit (damage.md). |
| J11 | A block that is damaged on all replicas gives `EIO` for good. | Documented limit, beyond the fault limits (damage.md). |
| J12 | Truncating a file within a lost first block stops the shard. | Bug 3064. |
| J13 | All servers of shard 0 start empty, and form a new file system. | Documented limit (damage.md), shown. Once the disks were back, all data was intact. |
| J14 | `admin discard` on a copy without a plan erases the original's saved epochs. | Bug 3015, with one server. With all bootstrap servers removed: NOT TRIED. |
| J15 | An eviction or a rejected epoch leaves saved data only for export. | Documented limit (operations.md). About 55 exported sessions had the right files. |
| J16 | A read on the writer's own mount sees a secret beside a `chmod`. | No bug: in 49,548 reads, only opens that began before the `chmod` returned saw it, as on tmpfs. A waiting `open` is bug 3029. |
| J17 | A mount that claims release 0.3.0 writes beneath a closed ancestor on a new cluster. | Bug 3032. |
| J18 | A modified client's change set of 48 MiB exceeds the server's memory bound. | Documented limit (security.md, bug 49). The server's check accepts 48 MiB of empty former ancestors, whose parsing took 2,490 MiB in a test program. No server received them. |
| J19 | The ACLs above deleted open files take server space that no grant covers. | Bug 3682. |
| J20 | A security module hides single callers from the daemon. | Documented limit (processes.md). Tried and not shown, with the daemon in a Landlock domain that hid all callers: two appends with `RWF_APPEND` kept their order, and an `fchmod` through a read-only descriptor survived a kill. Races, SELinux and AppArmor: NOT TRIED. |
| J21 | A copy without a plan or a revocation file accepts revoked credentials again. | Documented limit (bug 39). |
| J22 | Cached data stays unencrypted, and certificates never expire. | Documented limit (security.md). |
| J23 | `import` exposes data of a moved source through a hard link or a mapping. | Tried, not shown in one run each. A source with an old change time: NOT TRIED. |
| J24 | After a pause of all servers during a rename, `..` gives the old parent. | Tried, not shown in 90 and 180 renames. In 2 of the 90, `getcwd` was old just after the return, and right 1 s later. |
| J25 | A large append that outlasts its session returns a short count. | Documented limit (posix.md), shown. The file had exactly the counted bytes, and the other mount's record. |
| J26 | An increment under a lock gives `EIO` in a long partition. | Tried, no bug shown: 6 partitions gave one `EIO`, and one lost lock. No two saved increments had the same value. |
| J27 | While an ancestor's shard is down, a restricted mount keeps an old size. | Bug 3041. |
| J28 | Loads see old pages while the daemon and its watchdog are both paused. | Documented limit (posix.md), shown. The page was current after they continued. |
| J29 | Loads see old pages in a long cut with dirty mapped pages. | Documented limit (posix.md). |
| J30 | The first calls after a resume use expired caches. | Bug 3040, and a documented limit (posix.md). A real suspend of a machine: NOT TRIED. |
| J31 | A thread that is preempted beyond a safety margin leaves old attributes or names. | Documented limit (kernel-caches.md). |
| J32 | An asynchronous write at the end fails, or appends, beside another mount's resize. | Bugs 386, 3006, 3220 and 3333. |
| J33 | A read gives `EIO` beside truncations through io_uring, or beside a killed writer. | Bugs 3055 and 3364. |
| J34 | A cached write gives `EIO` beside truncations on two mounts. | Probably bug 3364, in the kernel model. Not shown in 250,000 real calls. |
| J35 | A call just after a killed `link` misses that link. | Bug 3531. |
| J36 | An open file description lock outlives its `close` beside a slow read-ahead. | Bug 3532. |
| J37 | Concurrent imports split hard links. | Bug 3048. |
| J38 | Overlayfs gives `ESTALE` after a remote `chgrp`. A file that another mount makes executable runs while it is open for writing. | Without a race: tried, not shown (see bug 885). With one, 2 of 1,000 listings failed. That and the execution are documented limits (processes.md). |
| J39 | Periodic signals starve a free lock on a slow link. | Tried, not shown at round trips of 600 and 700 ms. |
| J40 | A walk of 5,000 levels from another mount does not end. | No bug: it is linear, and took 35 and 60 s at a round trip of 2 ms. |
| J41 | Two simulator tests failed without a traced cause. | See H25. |
| J42 | A shard waits although a majority runs, if its other servers restart just after one has died. | Documented limit (operations.md), shown with three servers. |
| J43 | A live mount with all its epochs waits for two dead edges. | Bug 3074. |
| J44 | A hard link in a cut office or on a stopped shard blocks the file's other names. | Bug 3541, through a descriptor. The two cases of restricted readers in bugs 669 and 731: NOT TRIED. |
| J45 | An I/O error or a damaged table block ends a node. | Bugs 3020, 3059, 3067 and 3445. A failed write is a documented limit (damage.md). Quotas and descriptor limits: NOT TRIED. |
| J46 | Table metadata is damaged on all replicas, or a store during an upgrade. | Bugs 3046, 3442 and 3542. |
| J47 | The compaction after a replica copy fills a small disk. | Bug 3065. |
| J48 | A change of the map on full disks stops a shard. | Bug 3066. |
| J49 | After a lost lock, a scan of many descriptors on the event loop expires the next session. | Tried, not shown. With 4 and 40 processes of 15,000 descriptors and a dirty mapping each, the calls ended after 0.8 and 9.6 s, and no further session expired at a lease of 3 s. Replayed mutations: NOT TRIED. |
| J50 | A thread that stays in calls with long paths delays a recall. | Tried, not shown: beside a loop of `access` with a path of 3,900 bytes, six writes returned, the last five within 0.4 s. |
| J51 | An overwrite starves if the round trip exceeds a quarter of the lease. | Bug 353 names this limit. At a round trip of 1.2 s, a write of 1 MB took 11 s alone. Beside appends it took 51 s, and over 60 s with a lease of 4 s. One of 100 bytes did not starve at 0.4 s and a lease of 1.5 s. The stalls of bugs 567 and 585: NOT TRIED. |
| J52 | A hung disk under the state directory blocks the daemon's start and exit. | Bug 3533. |
| J53 | A new cluster that loses a server early admits no mount. | Bug 3077. |
| J54 | Four single stalls were never explained: a replica move, an operation, a benchmark and a script. | NOT TRIED: none has a script or a log. |
| J55 | A daemon that is the last process of its mount namespace waits for DESTROY. | Bug 3684. |
| J56 | The daemon exceeds `memory_limit` in a cut, or with many open files. | Bugs 3086 and 3087. |
| J57 | Others wait without limit for what a cut office with edges was changing. | Documented limit (guarantees.md). |
| J58 | A `close` that changed nothing saves nothing, and a save omits other files' mapped stores. | Documented limit (guarantees.md). A `close` after an earlier save is bug 3004. |
| J59 | Commits stall for seconds with 600 mounts. | NOT TRIED: it needs an idle machine. It concerns only speed. |
| J60 | `bench shared-tree` was never verified at its defaults. | Tried, not shown with 12 clients. Its full size: NOT TRIED. |
| J61 | The edges keep a dead mount's epochs after a change of leader. | Documented limit (operations.md, bug 303), shown. The saved file was recovered, the new leader logged the `admin discard` command, and that command succeeded. |
| J62 | One file fails with `ENOSPC` while `df` shows space. | Documented limit (guarantees.md). |
| J63 | After a discarded loosening or move, working directories fail even after `recover`. | Documented limit (guarantees.md). |
| J64 | A suspend fails while a call waits, and 32-bit programs get `EOVERFLOW`. | Documented limit (posix.md). The hook's own waits are bug 3070. A `memfd_secret` buffer: NOT TRIED. |
| J65 | The whole test of a stock Debian 12 has never passed. | NOT TRIED. The stage `kernels` runs a part of the tests on its kernels; see bugs 3003 and 3056. |
| J66 | The manual had rows of the fixed bugs 420 and 711, and three journal entries were outdated. | Corrected. |

## Code that was said to be off

| Id | Suspicion | State |
|---|---|---|
| O1 | `snapshot create` succeeds, but nothing can read a snapshot. | Bug 3047. |
| O2 | The manual omits that command. | Bug 3047. The manual has the two subcommands that remain. |
| O3 | A named snapshot reserves all live bytes, and causes early `ENOSPC`. | Bug 3047. |
| O4 | A scheduled snapshot is deleted when space runs out. | Bug 3047: no schedule runs. |
| O5 | Two tests fail with `transport=io_uring`. | A mount refuses that transport; see bug 3047. The failures: NOT TRIED. |
| O6 | With that transport, a worker can wait for a DESTROY that it has sent itself. | The same. NOT TRIED, because it can leave processes that cannot be killed. |
| O7 | Packs have three copies, and six cluster tests fail with them. | No bug: no option enables them. |

## From the history

| Id | Suspicion | State |
|---|---|---|
| H1 | Bug 66's data loss left the known issues, but remained for asynchronous appends. | Bugs 3007, 3222 and 3500. |
| H2 | A new cluster lacks the ancestor check of bug 48. | Bug 3032. |
| H3 | An `EIO` beside truncations was recorded only in an unmerged patch, as bug 1680. | See J34. |
| H4 | Seeds of the kernel model gave a false `EIO`, and later schedules hid it. | Bug 3364, for nine new seeds. The older seeds 8470, 6000000557, 6000003660 and 6000007482: NOT TRIED. |
| H5 | The known issues described only a part of bug 24. | Its row is corrected. Truncations through io_uring are bug 3055. |
| H6 | A server that is short of space deletes `damaged/` unchecked. | Bug 3202. |
| H7 | `admin status` calls a damaged shard healthy during an upgrade. | Bug 3046. |
| H8 | The tests of bugs 522, 525, 588, 702, 820 and 821 were deleted, although asynchronous callers reach their code. | Tried, not shown. Each has a script again, except bug 820, which no caller can reach. That of bug 702 also passes without its fix, and the others were not run without theirs. Related finds are bugs 3006 and 3016. |
| H9 | Bugs 386 and 887 were marked unreachable, although their causes remain. | Both show through io_uring, and are listed again. Overlayfs refuses a mount as its upper layer. |
| H10 | The fixes of bugs 66 and 655 were barely guarded. | Without `remove_misplaced_data`, three scripts fail. The second fix of bug 655 now has a test that fails without it. |
| H11 | `transport=io_uring` was offered with known failures. | A mount refuses it; see bug 3047. |
| H12 | The kernel model excuses that transport's lost interrupts. | The exemption remains, and applies only to the refused transport. |
| H13 | Snapshots shipped untested, and the simulator excuses any `ENOSPC` and three errors in seeds that have them. | Bug 3047. The exemptions remain, and apply only to those seeds. Their review: NOT TRIED. |
| H14 | A new cluster never serves if it loses a server early, and the simulator hid that. | Bug 3077. The exemption is deleted. |
| H15 | Metadata that is damaged on all replicas stops the shard, and the simulator avoids such damage. | Bugs 3064 and 3542. The simulator still damages no key twice, and ignores `cannot check` of a concurrent `fsck` beside damage. The review of that: NOT TRIED. |
| H16 | A restore without a plan no longer evicts the backup's sessions. | Documented limit (bug 102), shown by an expected failure. |
| H17 | The guarantees ignored a refused suspend, and the waits of an idle mount. | Corrected. See bugs 3023 and 3280. |
| H18 | Bugs 353, 526, 721, 837, 1051 and 1052 have remainders without a row. | See J51, J36, J19 and J37. Those of 1051 and 1052: NOT TRIED. |
| H19 | `status` blames the backlog when a watcher blocks a writer. | Bug 3546. |
| H20 | A new leader of shard 0 recalls all idle grants when space is tight. | No bug: by the code, the schedule of recalls is not stored, which only repeats a recall. It was not run. |
| H21 | The read-ahead of a file with several links uses the wrong directory. | Shown, and only slow: 400 such files took 19.7 s instead of 1.1 s at a round trip of 40 ms. |
| H22 | CI ran no reproducer of an open bug. | Corrected: the stage `reproducers` runs them. |
| H23 | Many known issues had no expected failure in CI, and two had no number. | Each row has a number, and an expected failure that CI runs, except those of bugs 81, 314, 500 and 651, and as the files of bugs 356 and 368 say. Bugs 3540 and 3542 are the new numbers. Some tests cover only a part of their row. Those of bugs 52 and 521, and each `race`, also pass if the bug does not show. |
| H24 | Listed bugs had only passing scripts. | See H23. |
| H25 | Competing exchanges exceeded the 2 s of their test, and a listing test fails for some seeds. | No livelock: in 300 seeds every exchange completed. The longest wait of a seed was 1.2 s in the median, over 2 s in 12, and at most 2.3 s. The listing test checks speed: NOT TRIED. |
| H26 | Three leads of wrong answers did not recur. | See J16, J24 and J26. |
| H27 | Several older tests failed once, without a traced cause. | Bug 19's failure is probably bug 3019. For the stalls see bug 704. The others: NOT TRIED. |
| H28 | No random seed holds a lock through an expiry, and the last independent check omitted space, power loss and restricted credentials. | The [checks of 0.4.1](checks-0.4.1.md) cover those three. The seeds: NOT TRIED. |
| H29 | The manual and the changelog described fixed bugs and a dropped requirement. | Corrected. |
