# Bug 3064: truncation of lost block stops shard

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Any user's truncation of a block that is lost on all replicas stops the shard.

## Tests

`tests/reproducers/leads/truncation_of_lost_block_stops_shard.py`
