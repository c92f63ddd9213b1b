# Bug 81: `fchmod` refuses the owner that another mount has set

Status: open.

An independent tester (a model) showed it. `fchmod`, `futimens` and `fchown` give `EPERM` to the new owner of an open
file.

The kernel checks its cached owner before any request. The `chown` would have to wait until each kernel that has the
file open knows the new owner.

No fix has been attempted yet. `tests/reproducers/programs/known_fchmod_refuses_new_owner.py` is an expected failure.
