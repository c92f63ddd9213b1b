# Bug 3027: waiting open reaches file moved out of reach

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Another user opens a 0600 file by its old path after its owner has moved it into a closed directory and loosened it. Writes and
`link` work too. No fault.

## Tests

`tests/reproducers/permissions/waiting_open_reaches_file_moved_out_of_reach.py`
