# Bug 3400: a waiting `open` reads a secret in a directory that its former parent has followed

Status: fixed.

Found by an independent tester (a model), in the fixes for 0.4.1. 0.4.0 has it as part of bug 3029.

## Symptom

While an `open` waited beneath `release/project`, the owner moved `project` and then `release` into a closed directory, and created a file. The `open` returned it.

## Cause

`is_moved_out_of_reach` skipped the present ancestors of the former parent, and also the lowest common one. After the second move, the closed directory was among them.

## Fix

A moved object counts as reachable only if the caller may search its whole path from the root, or each directory on the way from its former parent. That way uses no
ancestor that the former parent may have gained through a recorded move.

## Cost

After two such moves, the check needs the leases up to the root. A caller that works beneath a closed directory can then be restarted once.

## Tests

`tests/reproducers/permissions/waiting_open_follows_directory_moved_with_former_parent.py`
