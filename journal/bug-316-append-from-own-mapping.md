# Bug 316: an append from its own mapping saves wrong data

Status: open.

Found by an independent tester (a model).

## Symptom

A cached append whose buffer maps the same file stored copies of its first page.

## Cause

At an outdated size, the kernel overwrites the source pages before it has copied them.

## Tests

`tests/reproducers/programs/append_from_own_mapping_saves_wrong_data.py` is an expected failure.

## What remains

Refusing every cached append at an outdated size would prevent it. That is untried.

## Failed attempts

Letting the writer's own fills wait like others did not help, because the append is then stalled and they
pass.
