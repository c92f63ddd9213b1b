# Bug 70: a moved directory keeps its old parent

Status: open.

An independent tester (a model) showed it. After another mount's move, `..` and `getcwd` follow the old parent, and a
lookup gives `ELOOP`.

The kernel follows its dentries without a request. The move would have to wait until each kernel that uses the directory
has looked up its new path.

No fix has been attempted yet. `tests/reproducers/programs/known_moved_directory_keeps_old_parent.py` is an expected
failure.
