# Review of the tests that 0.4.0 changes

A model that wrote none of the changes compared the tests of 77246899 with those of 0.3.0 (8f69444d): the test names, `bugs.txt`,
`test.sh`, and the diff of each changed or deleted test. A test may give way to a test of a refusal only if its
configuration is now refused: a daemon without root, a caller outside its PID namespace, or a peer before 0.3.0.
A verdict without a run count comes from reading.

## Weakened, and corrected

| Test | What had happened | Correction |
|---|---|---|
| Scripts of bugs 368, 510 and 656 | They were unchanged, but tested nothing. They need a lost lock, and the logs showed that the next session now reclaimed it. | Another mount takes the lock, and each script requires the loss. |
| Script of bug 517 | A waiting call that counted as a lock would be reclaimed, and pass. | It requires that no lock was reclaimed. |
| Scripts of bugs 94, 95, 268, 356, 564, 567, 585 and 650 | They detect an expiry by the loss of a lock, which a reclaim can hide. | The same. |
| `write_back_zeroes_relocated_append.py` (bug 66) | Deleted with the untraceable callers, but `io_submit` reaches the same code. | Restored with that call. Without the fix it loses the record in 2 of 2 runs. |
| `misplaced_append_erases_saved_remote_write.py` (bug 655) | Likewise. | Restored, and it also rejects a byte of the refused append. It fails 2 of 2 runs without `remove_misplaced_data`. |
| Scripts of bugs 13, 14 and 15 | They accepted "refused or harmless". 0.3.0 reads all that they store, so it is always harmless. | They require the refusal, the exclusion and the unchanged format version. |
| `MountSimulationRegression` | Two deleted random draws gave its 30 recorded seeds other kernels, schedulers and programs. | Those seeds get the draws again. One that had a mount without root still gets other programs. |
| `DamagedTable` | It flipped a bit every 9,000 bytes instead of 1,000, in tables of three times the size. | Every 3,000 bytes, which is the same count. 1,000 passed once, in 46 s. |
| `RestoreWithoutAnEdge.WaitsIfOnlyAMinorityOfTheEdgesIsEmpty` | Deleted, although a copy without a plan still starts. | Restored as `Restore.ASessionWithAnEmptiedAndAnAbsentEdgeWaits`. |

The restored script of bug 655 took 43 s, against 7 s on 0.3.0. While its append sleeps on its buffer, each `ENOSPC` on
another mount took 12 s instead of 0.25 s. That was bug 1070; with its fix the script takes 8 s.

Restoring the draws for all seeds passed the whole range of `test.sh` once. It was not kept, because it hid the failure of seed
6000000621, which was then the only test of a fix.

## Still weaker

- **Bug 655, second cause.** With its fix undone, the restored script passed 9 of 9 runs; the original failed 3 of 5.
  Only the script of bug 66 notices that change.
- **`test_store_saves_no_cached_append_at_an_old_offset`** passed 5 of 5 runs without `remove_misplaced_data`, also in its
  new asynchronous variant.
- **Bug 102.** `RestoreWithoutAnEdge.EvictsTheSessionsOfTheBackup` went with its code, and the script now runs `epochfs
  restore`. After the restore procedure of 0.3.0, which is not refused, such a session again waits for `admin evict`.
- **Bugs 78, 137, 138, 294, 375, 549 and 578.** Their triggers needed 0.1.0 or 0.2.0. With 0.3.0 their scripts are general
  tests of an upgrade. Bug 137 keeps its unit test. No test runs a real binary before 0.3.0; its refusal is simulated.
- **The cluster simulation** has one more fault kind, so its seeds denote other scenarios. It has no list of recorded seeds.
  In a seed with injected damage, its concurrent `fsck` ignores every `cannot check`. The final audit is as strict as before.
  Its clients no longer work in format versions 1 and 2, which only refused releases did.

## Accepted

| Change | Why |
|---|---|
| `test.sh` | Each former step is in a stage. Besides the `open` and `race` scripts, five cluster tests of open bugs left it; they could already fail unnoticed. |
| The other deleted scripts and tests of hidden callers and of daemons without root or capabilities | `test_refused_callers.py` covers each refusal. With root, most are their own controls, which passed without the fixes. |
| `OldServers`, `ClosingASessionOfAnOldClient…`, the open script of bug 304 | They need a refused release, or expected the opposite of an intended refusal. |
| Scripts of bugs 548, 562, 657, 671 and 720 | They follow the new procedure. `test_a_copy_on_other_addresses_needs_a_restore` covers the refusal of the old one of 657 and 720. |
| Storage tests that required an emptied replica | Their successors require the intact part to stay, and the damaged part to be repaired. |
| The `syncfs` test of bug 27 waits 2 s instead of 30 s | It was an expected failure, and now waits for nothing to happen. It fails on 0.3.0. |
| The script of bug 902 counts a probe instead of seconds | It was a `race`. It fails on 0.3.0. |
| Tests of bugs 746, 886, 900 and 901 expect `ESTALE` | The behavior changed on purpose. They still reject a false path and an escape through `..`. |
| The lock checker lets a lock outlast its session | Only one that nobody took, and only if no epoch was discarded. |
| `NoStoreBesideARefusedAsynchronousWriteIsLost` also accepts a success | The write may now use the overdraft. The test checks the content for either result. |
| The simulation restarts a lost server that a new cluster awaits (seeds 10002 and 30431) | That wait is documented. It applies only before the first session, and the calls must then finish. |
| The kernel model's checker | It only lost exemptions. |
