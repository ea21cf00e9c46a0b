# Journal

Each entry records one design decision: the problem, the options with their numbers, the wrong guesses and the choice.
Entries describe the code as it was when they were written; [docs/](../README.md#documentation) describes the present.
"The starting design" is the design that preceded the code, and "the specification" is the required behaviour, which
[the guarantees](../docs/guarantees.md) summarize.

| Entry | Subject |
|---|---|
| [architecture.md](architecture.md) | Where the code departs from the starting design |
| [tail-samplers.md](tail-samplers.md) | How existing tail samplers treat late spans and rebalancing |
| [flow-identity.md](flow-identity.md) | Durations in summaries, the sibling limit, duration bands, and a real application |
| [grpc-receiver.md](grpc-receiver.md) | A gRPC server in place of grpc-go, and the memory budget for requests |
| [abandoned-requests.md](abandoned-requests.md) | Requests that TCP delivers after their clients have given up |
| [gzip-decoder.md](gzip-decoder.md) | A one-shot gzip decoder |
| [otlp-scanner.md](otlp-scanner.md) | Validating and labelling spans without decoding them |
| [disk-writes.md](disk-writes.md) | Direct I/O, and compression with Snappy |
| [field-compression.md](field-compression.md) | Compressing every uncompressed request during its scan |
| [template-log.md](template-log.md) | Logging spans as templates and columns, and not writing their summaries |
| [single-node.md](single-node.md) | Why one node stopped at three busy cores |
| [wake-ups.md](wake-ups.md) | Commit pacing, timers, buffers and the processor count |
| [read-batching.md](read-batching.md) | Reading client sockets once per commit, group size and huge pages |
| [scheduling.md](scheduling.md) | Priority for requests over background work, and running on one processor |
| [profile-guided-optimization.md](profile-guided-optimization.md) | A compiler profile, which gained nothing in a cluster |
| [routing.md](routing.md) | Routing summaries against routing whole spans |
| [index-replication.md](index-replication.md) | Sending the epoch index to the follower against rebuilding it |
| [index-encoding.md](index-encoding.md) | A smaller index, and where each span's bytes go |
| [assembly-engine.md](assembly-engine.md) | The memory layout of open and closed traces |
| [checkpoints.md](checkpoints.md) | A takeover without a long replay |
| [late-spans.md](late-spans.md) | The lasting warning of late spans, late spans of many services, and the audit of assembly |
| [claims.md](claims.md) | Exact counts, and one winner for each flow |
| [link-groups.md](link-groups.md) | Following links in time order |
| [link-speed.md](link-speed.md) | The cost of linked traces |
| [store-speed.md](store-speed.md) | The cost of storing representatives and linked traces |
| [store-segments.md](store-segments.md) | Segments instead of rows, packs in files, resumable snapshots, shared member lists and resources, and the floor of storing |
| [extraction.md](extraction.md) | From a winning claim to a pack, and link groups under a small memory budget |
| [large-traces.md](large-traces.md) | Storing and reading a trace that is larger than memory |
| [read-path.md](read-path.md) | Searching and comparing a day, and then a week, of flows |
| [read-budget.md](read-budget.md) | One memory budget for all reads, without deadlock |
| [full-disk.md](full-disk.md) | Stopping storing before a disk is full, and getting the space back |
| [raft-storage.md](raft-storage.md) | One event loop and one Pebble store for all Raft groups |
| [raft-rejoining.md](raft-rejoining.md) | Rejoining with an old or empty disk |
| [metadata-replication.md](metadata-replication.md) | Sending the cluster's state to 1,000 nodes |
| [owed-store-space.md](owed-store-space.md) | Reserving disk space for the records of acknowledged spans |
| [cost-of-fixes-after-b00fde79.md](cost-of-fixes-after-b00fde79.md) | What the fixes after b00fde79 cost |
| [overload.md](overload.md) | Admission in turns or bursts, lasting overload, and the cost of torn traces |
| [admission-queue.md](admission-queue.md) | Waiting before refusing, and where an overloaded core goes |
| [admission-slices.md](admission-slices.md) | Slices against turns and random refusal, and pacing by the work that is owed |
| [service-limits.md](service-limits.md) | Limiting only the service that floods, and marking partial records |
| [placement-and-refusal.md](placement-and-refusal.md) | Placement, cluster time, refusal and node removal |
| [failover.md](failover.md) | Latency while a node fails, and failover that adds no work under overload |
| [rolling-upgrade.md](rolling-upgrade.md) | The format version, and options that differ from a setting |
| [copies-and-rollouts.md](copies-and-rollouts.md) | Restored copies, damaged Raft stores, and readiness on Kubernetes |
| [security.md](security.md) | Node identity, rights, reloading and the cost of TLS |
| [benchmarking.md](benchmarking.md) | Running clusters side by side, tuning the peers, and the cost of the read features |
| [first-release-benchmarks.md](first-release-benchmarks.md) | The first release against the baseline and the tail samplers |
| [earlier-benchmarks.md](earlier-benchmarks.md) | Reads, failover and overload of earlier builds, and the details of the latest runs |
| [verifier.md](verifier.md) | Exact verification without memory for each trace |
| [web-page.md](web-page.md) | How the web page avoids false statements at long buckets |
| [simulation.md](simulation.md) | The deterministic simulation and the bugs that it found |
| [independent-check.md](independent-check.md) | The promises under faults and overload, on separate machines |
| [contract-check.md](contract-check.md) | The required behaviour checked with a separate client, and the bound on trace size |
| [known-faults.md](known-faults.md) | The faults of the first release, and the test that shows each |
| [promise-checks.md](promise-checks.md) | Which independent run checked each promise |
| [cost-of-fixes.md](cost-of-fixes.md) | What the fixes since the second release cost |
| [partial-partitions.md](partial-partitions.md) | A machine that is cut off from only some of the others |
| [idle-cost.md](idle-cost.md) | Idle CPU and memory at 200 nodes, and recovery from saturated cores |
| [scale.md](scale.md) | What broke on up to 1,000 nodes, and the roofline at 6 million spans a second |
| [adjacent-windows.md](adjacent-windows.md) | A link means both adjacent windows |
| [agent.md](agent.md) | The agent |
| [block-sequence-numbers.md](block-sequence-numbers.md) | Blocks have a sequence number |
| [card-masking.md](card-masking.md) | Masking card numbers |
| [changes-of-subsets.md](changes-of-subsets.md) | Subsets and incomplete shapes in `changes` |
| [confirmed-arrivals.md](confirmed-arrivals.md) | Two clocks confirm each arrival time |
| [consensus-packages.md](consensus-packages.md) | Package consensus is five packages |
| [copy-with-a-damaged-record-joins-the-original.md](copy-with-a-damaged-record-joins-the-original.md) | A drill's copy with a damaged record joined the original cluster |
| [counts-table.md](counts-table.md) | The table of counts |
| [emptied-quorum.md](emptied-quorum.md) | Two emptied replicas continued from a third that was behind |
| [explicit-init-and-restore.md](explicit-init-and-restore.md) | The operator says when a cluster is created or restored |
| [fixed-partial-periods.md](fixed-partial-periods.md) | One fixed period for `may_be_partial` |
| [frames.md](frames.md) | Frames |
| [linear-shifts.md](linear-shifts.md) | Shifted durations in linear time |
| [link-budget.md](link-budget.md) | Third links come only from the budget |
| [link-member-cost.md](link-member-cost.md) | The cost of a stored member |
| [long-lived-connections.md](long-lived-connections.md) | The gRPC receiver sends no PING and no GOAWAY to a healthy client |
| [migration.md](migration.md) | Migrating formats 3 and 4 instead of running them |
| [one-rule-for-floods-and-backlogs.md](one-rule-for-floods-and-backlogs.md) | One rule for floods and backlogs |
| [probes-of-a-former-leader.md](probes-of-a-former-leader.md) | Nodes probed a former leader throughout an election |
| [quarantined-entries.md](quarantined-entries.md) | A group gave up entries that a quarantined store held |
| [recovery-by-id.md](recovery-by-id.md) | Recovery by ID, and the positions of late spans |
| [sealing-after-consecutive-faults.md](sealing-after-consecutive-faults.md) | Sealing after consecutive faults |
| [searching-linked-traces.md](searching-linked-traces.md) | Searching linked traces |
| [subset-rule.md](subset-rule.md) | New flows by the subset rule |
| [uneven-delay-of-a-test-proxy.md](uneven-delay-of-a-test-proxy.md) | A test's proxy delayed responses unevenly |
| [where-the-time-goes.md](where-the-time-goes.md) | Where the time goes at 20 million spans a second |
| [agent-balancing.md](agent-balancing.md) | Dividing agents over the nodes |
| [agent-cost.md](agent-cost.md) | The cost of an agent's calls |
| [compact-traces.md](compact-traces.md) | Stored traces keep their templates |
| [growth.md](growth.md) | Growing a cluster of three nodes |
| [keep-rules.md](keep-rules.md) | Pins and keep rules |
| [links-at-the-target.md](links-at-the-target.md) | Links at 20 million spans a second |
| [log-path-cost.md](log-path-cost.md) | The cost between an accepted request and the assembler |
| [metadata-referrals.md](metadata-referrals.md) | Spreading large metadata changes through the members |
| [reads-on-the-shards.md](reads-on-the-shards.md) | The shards filter, rank and compare |
| [request-loop.md](request-loop.md) | Requests in loops |
| [search.md](search.md) | Search behind a hash index of each 1,024 stored traces |
| [shared-templates.md](shared-templates.md) | Shared templates and packed records |
| [spool-replay.md](spool-replay.md) | Replaying spools in step |
| [summaries.md](summaries.md) | The summary of format version 6 |
| [target-profile.md](target-profile.md) | The target profile, and dividing its verification |
| [traffic-counts.md](traffic-counts.md) | Counting traffic exactly |
| [zone-loss.md](zone-loss.md) | Losing one of three zones |
| [archive.md](archive.md) | The archive: named objects, one cursor in the metadata |
| [fleet-cost.md](fleet-cost.md) | The cost of a large fleet |
| [traffic-metrics.md](traffic-metrics.md) | Storing and serving traffic metrics |
| [viewer-routes.md](viewer-routes.md) | Tempo's and Jaeger's routes on one search |
| [whole-node.md](whole-node.md) | The whole node |
| [remaining-costs.md](remaining-costs.md) | The costs that remain, by stage, and the added memory |
| [archive-links.md](archive-links.md) | Links into the archive: a second worker that follows unresolved links |
| [pipeline-cost.md](pipeline-cost.md) | The cost from the append to the decision |
| [slow-holders.md](slow-holders.md) | Slow holders |
| [sparse-reads.md](sparse-reads.md) | Sparse reads |
| [store-cost.md](store-cost.md) | The cost of storing, Raft and Pebble |
| [target-run.md](target-run.md) | 20 million spans a second on real machines |
| [personal-data.md](personal-data.md) | Masking in the nodes, and erasure |
| [request-path.md](request-path.md) | The request path on pinned cores |
| [traffic-numbers.md](traffic-numbers.md) | Numbering traffic series on their shard |
| [checks/agent.md](checks/agent.md) | Independent check of the agent |
| [checks/histories.md](checks/histories.md) | Recorded histories of the five promises |
| [checks/replaced-tests.md](checks/replaced-tests.md) | Check of the tests that format 6 replaced |
| [checks/subsets.md](checks/subsets.md) | Independent check of new flows, subsets and the read fixes |
| [checks/upgrades-and-restores.md](checks/upgrades-and-restores.md) | Upgrades, `init`, `restore` and lost replicas |
| [checks/histories-of-the-new-data-path.md](checks/histories-of-the-new-data-path.md) | Recorded histories after the rewrite of the data path |
| [checks/keeping-and-search.md](checks/keeping-and-search.md) | Independent check of keep rules, pins, search and `changes` |
| [checks/protocols.md](checks/protocols.md) | Independent check of the protocol code |
| [checks/traffic-and-archive.md](checks/traffic-and-archive.md) | Traffic metrics and the archive |
| [checks/soak-and-features.md](checks/soak-and-features.md) | A soak, the new features with real SDKs, and their specifications |
| [checks/manual.md](checks/manual.md) | The manual, as a newcomer |
| [checks/fixes-after-b00fde79.md](checks/fixes-after-b00fde79.md) | Testers of b00fde79, and of the fixes that followed |
| [checks/final-histories.md](checks/final-histories.md) | Histories, features and changed tests on the final code |

[bugs/](bugs/README.md) has the notes on single bugs. [experiments/](experiments) holds the alternatives that were built, as modules of their own or as patches.
