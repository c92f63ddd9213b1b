# Bug 49: a parsed message exceeds the limits on memory

Status: fixed.

Found by a reviewer (a model) who read the journal.

## Symptom

Two bytes on the wire parse into an object of tens to hundreds of bytes, so a client could make a
server allocate gigabytes.

## Cause

The limits on a frame and on the read-ahead counted serialized bytes.

## Fix

For each message of a client or an edge, the receiver first computes the parsed size from the wire
format. Above 128 MiB it closes the connection. The read-ahead counts that size.

## Tests

`RawPeerTest.MessageThatWouldExpandBeyondTheMemoryLimitIsNotParsed` failed without the check and
passes with it.

## Cost

One more pass over the fields of each request, on servers and edges, which is on a build's path.
File data and change sets are skipped as single fields.

## Limit

The change set within a commit has its own bounds, 48 MiB and 1,048,576 records, which allow more
memory. A lower one could reject saved epochs. The count omits former ancestors: parsing 48 MiB of empty ones
took 2,490 MiB.
