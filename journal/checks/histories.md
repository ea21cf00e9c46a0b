# Recorded histories of the five promises

Each run had nine nodes in three zones and six agents, as processes on two shared cores with their data in memory, and `--window 2s --bucket 5s --lookback 10s`.
A recorder outside the repository sent 150 to 300 skewed traces a second, with links, reappearing IDs and late spans, 70% of them through agents. It also recorded reads and
the export. Every attempt had a marker trace, which shows whether and when it was saved. The checker derives windows, flows, counts and groups from that, and detected
each of 52 planted errors. An agent's further copies have unknown arrival times, so the late counts and reopened windows that they can affect are ranges.

| Promise | Commit, spans, faults | Result |
|---|---|---|
| A healthy cluster marks nothing, and counts exactly | 971323d4, 86,000, none | Holds |
| P1 to P5, with the deadline | 971323d4 and 5c18df4a, 410,000 each. One node or agent at a time is killed, stopped, paused, cut off, emptied or rolled back. | Holds. Sealed within 30 s. |
| The same for a zone | 971323d4, 386,000. Killed, paused, cut off, emptied, rolled back. | Holds. Sealed within 16 s. |
| No wrong answer under several failures | 971323d4, 272,000. 33 faults, four at once. | Holds |
| `gen --verify --faults` through agents | 971323d4 and 5c18df4a, 725,000 each. Faults of nodes, agents and a zone. | No violation |
| Groups of up to 1,000 are whole; direct and second links; the budget; both adjacent windows | 971323d4, 177,000. Chains, hubs, trees and two consumer groups of 999, 1,000, 1,001 and 2,500 traces, a budget of 300, node faults. | Holds |
| The bound of arrival times | 36e493de, 187,000. One node's clocks jump, stop or are suspended. | [Failed](../bugs/leader-clock-rate.md) by 446 ms. Fixed. |
| The same, also with wrong rates | 971323d4, 195,000; 9660fe11, 115,000 | One arrival in each run is 2 and 4 ms beyond 100 ms, a stated limit. The node's requests fail only while its clocks stand still. One [wrong explanation](../bugs/explanation-after-a-suspension.md), fixed in 9660fe11. |
| A slow Raft store delays no bucket past the deadline | 971323d4, 1.1 million; 9660fe11, 450,000. 900 ms for each read. | Evicted within 20 s. Sealed within 35 s. |
| A slow Raft store's syncs | 36e493de, 208,000. 900 ms for each sync and read on the metadata leader. | It loses the leadership. No request fails. |

The run of 1.1 million spans failed its verification, because the agents masked a pod name, which [is fixed](../card-masking.md). The verifier leaves out a record
whose content differs, so it also reported missing flows and counts. A shorter run with that seed and `--mask none` had no violation.

Faults of clocks and stores came from a build that replaces `host.NewSystemHost`, so Go's timers kept the true time.

## Replaced tests

The replaced tests of a link's meaning, the export's expiry, blocked groups, clocks and the slow store were compared with those of 43a59d3. Each is as strict, follows a changed
definition, or asserts a limit of docs/guarantees.md. One such limit is outside the specification's bound: a leader whose clocks jump while none of its pings is answered moves cluster time.
The verifier's own replaced tests were not compared.

## Not checked

The default `window`, `bucket` and `lookback`; real disks and power loss; TLS; the spool; service limits; overload; `declare-lost`; the end of the period of `may_be_partial`;
which shape `subset_of` names, other than by `gen --verify`; clock faults on a network with latency.
