# Package consensus is five packages

**Problem.** `cluster/consensus` had 9,400 lines, from Raft's event loop down to parsers of Pebble's private formats. Every file could use every
field of the store, and the package comment mentioned none of the repairs.

| Package | Lines | Owns | Needs from its user |
|---|---|---|---|
| `raftstore/pebblefs` | 1,100 | Parity, mirrors and withheld errors | A failure callback |
| `raftstore` | 2,900 | The database, its keys, the row files and the disk's space | An order for its writes |
| `raftstore/rows` | 800 | Damaged rows, their repair, the scrub and the deletion of rows | The log writer and the members' addresses |
| `raftstore/salvage` | 650 | One merge, and the scans that serve it | A generation to write, and a new state machine |
| `consensus` | 4,700 | Replicas, validation, membership changes and delivery | |

**Choices.** `consensus` has aliases for `Reader`, `Batch` and the other types of a state machine's interface, so the registry and the metadata import
no storage package. The copy of a corrupt database's readable groups stayed in `raftstore`, because it is a step of opening the store. The decision to merge
stayed in `consensus`, because its safety depends on the validation.

**Cost.** About 750 more lines, mostly imports, constructors and comments of exported names. The tests of `rows` and `salvage` need several replicas, and
remain in `consensus`. No format changed.
