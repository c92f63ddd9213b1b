# Bug 3032: previous release stores beneath closed ancestor

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On a new cluster, a restricted mount that reports format 3, as 0.3.0 does, commits changes beneath a closed ancestor.

## Tests

`tests/reproducers/leads/previous_release_stores_beneath_closed_ancestor.py`
