# Formats that can grow

## Problem

Release 0.1.0 encoded a struct as its fields in order and refused a body of any other length. One new field in any message therefore
needed a full stop of servers and mounts, although the manual described a rolling upgrade. One new field in a record needed a
migration. No test noticed a changed encoding, because every test encoded and decoded with the same build.

## Options

None was benchmarked; the choice rests on compatibility and on the code that each needs.

| Option | Stored records of metadata format 2 | Code |
| --- | --- | --- |
| Protobuf, which is already linked for etcd | Must be migrated, or read by a second decoder for ever | A schema beside each struct and conversions between them, or generated classes in all protocol logic |
| A tag on each field in our own codec | The same | Field numbers on every struct, and a private protobuf to maintain |
| A version for each message, negotiated for each connection | Not solved | Each old encoding stays in the code |
| Appended fields, with a size prefix on nested structs (chosen) | Open with no migration | One constant on a struct, which stays a plain aggregate |

A body or record already has a length, so it can end early or late with no change to its bytes. That is why the old records open.
A nested struct needs a prefix of 4 bytes, which would change a stored record, so a struct that a record contains can never grow:
the field goes on the enclosing record. Protobuf could also remove fields; here an unused one stays, like `QuotaRecord::unused_id`.

Some nested structs are fixed on purpose. The headers of reads and writes are on the data path. An older server would drop the new
fields of a `Capability` and so fail its signature. A leader that skipped a condition of an `EntryFilter` would purge too much.
An append compares `LogHead` with etcd's value byte by byte.

## What the first version missed

Skipping unknown fields in the RPC layer and in `Transaction` looked complete. A search for every decoder found more:

- The lease table decoded each written inode strictly and aborted on failure. Because a transaction preserves unknown fields, the
  first `chmod` of a cached file that a later release had written would have killed the leader.
- Restarting the log and restoring a backup refused such records, and a follower reported a longer log entry as damage.
- The handshake refused a longer hello. Skipping is not enough there: the proofs covered the server's re-encoding of the hello, which
  lacks the new fields, so they would not have matched. They now cover the bytes as sent.

An older leader cannot keep an appended field consistent with the fields that it changes. A release that needs this must exclude
older servers with a log entry of a new kind, at which they stop.

## Pins

Filling fields with 1, 2, 3 in order does not detect a swap of two fields of one type, because the values move with the positions.
The pins therefore include the names of fields and enumerators. Boost 1.81 cannot give them, so they come from `__PRETTY_FUNCTION__`.
They also include each struct's default encoding, since defaults are the meaning of absent fields.

## Not tested

Only one release has these formats, so no two real releases have run together. `later_release_test` appends unknown bytes to
every body and extensible struct in a simulated cluster while its servers restart in turn.
