// Package verify checks a cluster against the promises P1 to P5 and the exact counts of docs/guarantees.md, using only
// OTLP and the read API. It shares no code with the server.
//
// A check has three phases. While the load runs, an observer reads records repeatedly and compares them with
// regenerated spans and with its earlier reads. Once the last bucket is sealed, the workload is replayed against the
// recorded arrival times, which gives the windows of every trace; each stored trace is compared with them, and the
// rest only add to per-flow counts. The result is a Ledger. MergeLedgers then sums the ledgers of all client machines
// and checks what needs the sums. Memory grows with the stored records and by 4 bytes per request, not per trace.
//
// A request whose outcome is unknown may have been saved at any time in an interval. For its traces the verifier
// describes every possible window, so counts become ranges, and it never reports a correct cluster as wrong. If a
// trace has too many possible span sets to list, it may add to the count of each flow with the labels of one.
//
// # Rules
//
//   - P1: The occurrence counts add up to the acknowledged traces. No stored span was refused or never sent.
//   - P2: Every flow of a bucket has a record. stored_at and sealing meet --deadline. Only incomplete shapes after an
//     overload may miss it, and sealing then follows them within 5 s. Without --faults, every node must answer a read
//     after the load.
//   - P3: One record per flow and bucket. Between reads no record changes or disappears, and groups only grow. The
//     first --sample-size records of each bucket are read repeatedly during the run, and all at the end.
//   - P4: Every member has exactly its in-window spans, equal in every field, resource and scope to the regenerated
//     ones. A group has every trace in guaranteed reach, no unlinked trace and no window that its link does not mean.
//     unresolved_links and truncated are right.
//   - P5: No late span is stored. spans_late and spans_late_with_error grow by the number of such deliveries; with
//     --faults, by up to twice that. A flood's late spans are subtracted, as /late reports them.
//   - counts: Every occurrence_count is right and does not change after sealing. root_duration counts every
//     occurrence and covers the representative.
//   - identity: Fingerprints correspond one to one to the verifier's own canonical forms, under each bucket's
//     max_sibling_count and duration_thresholds. complete and external_parent are right.
//   - traffic: Every counter, bin and sum of /metrics/traffic grows by what was sent. After an overflow, the totals
//     do. Another client removes the upper bounds, and a run of an hour the lower ones.
//   - time: window_start is the opening arrival time, and the record is in that bucket.
//   - new: new, subset_of and first_seen follow from the earlier records by the rule, and never change. A run that
//     starts before an upgrade is complete is not checked.
//   - archive: With --archive, which waits until the logs are released: about 200 traces and their late spans are
//     read whole, unless status names their period as missed, which needs --faults. Every archived link target joins
//     its group, so the run must stay within the budget of lookups.
//   - keep: With --keep-rules, which adds two rules for the run and needs the admin right and one client machine: the
//     counts are exact, each match within the limit is listed once, and P2 and P4 hold for it. Fewer may be kept only
//     in a bucket that is unsealed after half of --deadline.
//
// Through agents, each further attempt in flowdedup-attempts has an unknown outcome, and a capture's card number may be
// masked if masking is on. Generated groups have at most 129 traces, and generated traces have no shared span
// IDs or parent cycles, so other tests cover those.
package verify
