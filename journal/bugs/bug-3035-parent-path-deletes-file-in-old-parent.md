# Bug 3035: parent path deletes file in old parent

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`rm ../output` deletes the file in the old parent after a remote rename, while any call in the new parent waits. Extends 70, 392
and 504.

## Tests

`tests/reproducers/programs/parent_path_deletes_file_in_old_parent.py`
