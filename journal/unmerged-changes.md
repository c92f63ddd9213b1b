# Unmerged changes

These changes have not passed `test.sh`. Commit 0f48f26f holds them as patches, each with its base commit:

```sh
git show 0f48f26f:drafts/quotas.patch | git am -3
```

| Patch | Content |
|---|---|
| `workspaces` | The commands `snapshot`, `clone` and `remove`. Release 0.4.0 had a part of `snapshot`; see bug 3047. |
| `calls` | Speed of the kernel's requests |
| `packs` | Turns [packs](packs.md) on. Its six replaced tests need an independent review. |
| `quotas` | Quotas, without clones and removals. A new cluster starts with its upgrade finalized. |
| `quotas-backup-draft` | Backups. Never compiled. |
| `rollout` | Features for hosts and build tools |
| `scale` | A restarted daemon starts its old session's expiry, the reclaim threshold is replicated, and home shards follow the used space. The expiry checker's exemption needs an independent review. |
| `sharing` | A faster handover of a file |

`tester-record-checker` compares each call of several mounts with ext4 under faults, as in the [checks of 0.4.1](checks-0.4.1.md). It is in a later commit:

```sh
git show "$(git log -1 --format=%h --diff-filter=A -- drafts/tester-record-checker.patch):drafts/tester-record-checker.patch" | git am -3
```

The same command restores `tester-racing-recorders`, which checks locks, access and cuts beside racing calls, and `last-page-reads`, the unfinished fix of
[bug 410](bugs/bug-410-preempted-read-returns-padding.md). The latter also has early versions of changes that are merged.

`tester-racing-history` has both recorders, and a later one that judges racing calls. `tester-lost-lock-prefetch` has the script that showed bug 3703.

`tester-racing-errors` has the latest recorders, which also judge errors; `tests/record_checker/run_all.py` runs them. `tester-path-fuzzers`, `tester-client-fixes` and
`tester-operator-procedures` have the other testers' random tests and procedures.

`tester-persistent-trees`, `tester-client-races`, `tester-marked-copies`, `tester-moved-directories`, `tester-write-races` and `tester-edge-refills` have the later testers' checker and scripts.

`attempt-521`, `attempt-887`, `attempt-1090`, `attempt-3220`, `attempt-3222`, `attempt-3463`, `attempt-3468`, `attempt-3912` and `attempt-3962` are the failed attempts at those bugs. `attempt-3406` passed its script, but has had no review and no tester.
