// Package simulation builds and runs the deterministic cluster simulator. Its tests need the build
// tag "simulation". docs/testing.md has the commands and the fault schedules.
//
// # Seeds
//
// A seed selects the cluster size, zones, settings, latencies, workload, faults and the order in which goroutines run.
// A third of the seeds add a flood, a third two keep rules, and a quarter have a retention of 8 to 24 s during the
// load. Even seeds use a build with very small page, batch and cache sizes. A quarter of the seeds fail one machine at
// a time and wait for status ok in between. The others run two or three faults at once, of which those that destroy
// synced data all hit the same machine.
//
// # Checks
//
//   - Always: the rules of package verify, with P2's deadline only for one fault at a time. No stream starts at or
//     below the frontier, readable sealed content never changes, cursors never decrease, and no loss is reported
//     without a lost copy. A node exits only with an error that names its disk fault, its damage or its removal. It
//     panics only after a failed disk operation, and repairs or quarantines its store only after damage.
//   - An acknowledged request is in the synced data of two machines: one in 16, and each that took over 1 s. So is a
//     sampled checkpoint when it is registered, and none is given up while takeovers need it.
//   - With one fault at a time, a request to a working node succeeds within 1 s, and one to an agent within 1.5 s.
//   - With agents, a trace is readable by ID within its lookback, a pinned one is stored whole, and every spool is
//     delivered.
//   - With personal data, no read or file has a card number or an erased value, and a search finds every other trace.
//   - With erasures, exactly the selected windows and their late spans lose their content, and it never returns.
//   - With a short retention, no bucket expires early or returns, and flow histories and trace lookups agree with the
//     retained buckets.
//   - After the faults, every member answers a read. Within 2 minutes each, every bucket is sealed, status returns to
//     ok, clocks agree within 100 ms, and all stream files are released.
//
// An overload run fails if clients that try once or every second miss the targets of journal/earlier-benchmarks.md, if
// fewer than 85% of the flows are whole, or if the throughput is below 80% of the capacity (70% with a long backoff).
//
// # Build
//
// The nodes are the production code, with ordinary goroutines and timers. The tests build them with -tags faketime
// against a Go runtime that go build -overlay patches: one thread, seeded randomness and scheduling, virtual time, and
// goroutine groups that can be stopped like a process. Planted bugs and small limits are substitutions in the same
// overlay, so the product has no test switches. Apart from the processor model of the load schedules, code runs in zero
// virtual time and is not preempted.
package simulation
