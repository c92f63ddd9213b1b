# Bug 3312: A cut office's unused grant makes other offices' writes fail, with 400 MiB free

Status: open.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

`tests/reproducers/core/cut_office_grants_cause_enospc.py`

- **Symptom.** A write of 50 MiB in a connected office gives `ENOSPC`.
- **Promise.** S4 (a write waits instead of failing while unreachable mounts hold the space). S12 permits the failure only on a full disk.
- **Trigger.** Two faults: an office is cut after a large write, and another program takes part of a server's disk.
- **Runs.** 2 of 2. The control, without the cut, passes.
- **Cause (read).** `DiskLimit::get_grantable_space` subtracts all unused grants from the headroom. `ShardLedger::enforce_disk_limit` refuses after 10 s, without the
  `is_space_expected` check that the capacity's path has.
- **Fix.** Keep waiting while the grants of expired or unreachable sessions would cover the request.

## Tests

`tests/reproducers/core/cut_office_grants_cause_enospc.py`
