# Testers of b00fde79, and of the fixes that followed

Eight model testers ran the unchanged programs as processes. Three looked for new bugs in b00fde79, and five tried to break fixes that they had not written.

## New bugs in b00fde79

| Part | Runs without a find | Finds |
|---|---|---|
| Core | Recorded histories on up to 130 nodes, with slow links, faulty clocks, XFS shutdowns and expiry. The checker detected 109 of 111 planted errors. | Exhausted inodes; the link scan of a long stop |
| Clients and connectors | 13,000 random traces, field by field, through agents, a mock S3 and the export; compressions, IPv6 and a DNS outage | Two losses of the archive; two stalls of the spool; Jaeger's search under a name rule (open) |
| Operator's tools | Migrations from formats 3 and 4 under faults, 14 restores, and rotations under load | A dropped erasure; sealing, the archive and traffic counters (open) after a long stop; two wrong messages |

The core's tester checked its records against these promises: BRIEF-1 to 9 and 11; CORE-1 to 15 and 17; NEW-1, 2, 4, 6, 7 and 9; LINK-1 to 4, 6 and 10; FAIL-1 to 6 and 17; and parts of INGEST,
OVERLOAD, AGENT, MASK, KEEP, SEARCH, RECOVER, TRAFFIC, READ and EXPORT. It did not check the others, among them groups of over 1,000 traces and FAIL-7 to 16.
Nobody tried a real S3 service, multipart uploads, Helm, exhausted descriptors, or faults while orphaned requests are resent.

## Bugs in the fixes

| Fixes | Finds | Of those, regressions |
|---|---|---|
| Masking and the agent | 5 | 4, all of masking |
| Erasure and the archive | 8 | 4 |
| Disk space, memory, reads and verdicts | 4 | 3 |
| Links, marks and the export | 7 | 2 |
| Bad disks and the export | 1 | 1 |

The entries in [bugs/](../bugs/README.md) say which were fixed, and docs/known-issues.md has the rest. No tester has seen the fixes of these finds.

Eight recorded histories of 380d797b and 3b298d73 had 207 faults. Five ran on nine nodes, and three upgraded from b00fde79. None lost data, miscounted or broke the rules of erasure. The checker modelled
the new rules of erasure and of stored links, and detected eight new planted errors. Two histories on saturated cores sealed after 149 and 192 s, for which starvation is likely but not proven.

## Changed tests

| Test | The testers' verdict |
|---|---|
| The simulation's check of a node that restarts for a repair | Right: seed 61009027 passes on b00fde79 with only that change. The exemption has no time limit. |
| The verifier on keep rules; on archived links | Stricter; stricter, but a late link passes if it arrives before the final read |
| The verifier on many unknown attempts | Beyond its budget, two checks compare only labels, without saying so. |
| Both `LargerThanMemory` tests | **Weaker:** the bound rose from 192 to 256 MiB with the smallest permitted budget. |
| `large_request_exceeds_small_budget`, `ordinary_load_exceeds_small_budget` | The first has a looser limit. The second was deleted with its budget, but could run at 256 MiB. |
| The planted bug that deletes a refused spooled request | **Weaker:** it deletes only without a connection. |
| `TestErasureSeeds` (new) | One check became `intermittent` after a seed failed. Nobody reviewed that. |
| The archive's, the export's and the links' other changed tests | As strict, or the old assertion contradicted the specification |
