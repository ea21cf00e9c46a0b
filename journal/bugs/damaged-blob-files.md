# A damaged blob file made Pebble panic

**Found by** the simulation (seed 61006300).

**Symptom.** If Pebble rewrote a `.blob` file with a flipped bit before the scrub found it, the node panicked without a marker, and could do so after each restart.

**Cause.** The rewrite in Pebble 2.1.7 reports corruption without naming a file, on which the reporting function panics.

| Option | Outcome |
|---|---|
| Disable rewrites | Not taken. One long-lived value could keep a whole file of expired log entries, and that space was not measured. |
| Verify each block in the file system's `ReadAt`, and return another kind of error | Tried first. The marker was written, but Pebble then panicked for a leaked buffer. Any failed read does that. |
| Verify the input against its parity when the rewrite creates its output | Chosen. Pebble holds neither its mutex nor a buffer then, and handles the error. |

The check of each block stays for a file whose parity is damaged too. That node still panics once, but its next start finds the marker.

**Test.** `TestRewriteOfADamagedBlobFileIsReportedAsCorruption`, which also requires the repair at the next start.

**Cost.** A rewrite reads its whole input, and each uncached block of a blob file has its CRC computed twice.

## The simulation counted that stop as an outage

Seed 61009027 failed on `b00fde79`, because a node refused a connection 41 s after bit flips. Its first scrub, 60 s after its start, had found a damaged table, and the node stopped to repair it, as documented.
The check of availability now exempts a node from its corruption marker until its restart. With only that change, the seed passes on `b00fde79`. An exit without damage still fails a run.
