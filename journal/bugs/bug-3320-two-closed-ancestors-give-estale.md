# Bug 3320: `open` and `stat` give `ESTALE` after two finished changes of another mount

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- Script: `two_closed_ancestors_give_estale.py`. Promises: "the listed causes of `ESTALE`", "calls behave as on ext4". The manual allows `ESTALE` only in races; here both changes returned 1 s earlier.
- Case a: the caller's working directory lies beneath a directory that was closed, and the file has a hard link, cached on this mount, in another closed directory. Case b: the working directory was moved into a directory that was then closed, and the relative path contains the working directory's own name (`build/build`).
- Cause (read): `restart_walk` (src/fuse/handlers/path_rechecks.cpp) spends the kernel's only retry on the first ancestor. In a, the other link's ancestor is not `is_beneath_cause`, so OPEN restarts again. In b, `contains_names` mistakes the equal name for a walk through the moved directory.
- Fix: in a restarted call, judge every closed ancestor by the recorded lookups (`searched_ids`, `found_ids`), not by names.

## Fix

A restart ends the caller's walk, so its later requests need no check of any change that the kernel had applied by then. That excludes
changes whose invalidation or request was still in progress. Names decide only for a change during the restarted call.

## Tests

`tests/reproducers/history/two_closed_ancestors_give_estale.py`

## Cost

None is known.
