# Bugs

Each entry records a bug, or the bugs of one cause, as of its writing. [Known issues](../../docs/known-issues.md) lists those that are still open.

| Entry | Bug |
|---|---|
| [unreliable-tests.md](unreliable-tests.md) | Tests that failed now and then |
| [early-expiry.md](early-expiry.md) | Buckets and marks were deleted early, and a step of cluster time stopped ingest |
| [window-and-deadline.md](window-and-deadline.md) | A permitted `window` made the deadline impossible |
| [stale-identity-rules.md](stale-identity-rules.md) | A large trace could be stored under stale identity rules |
| [space-after-expiry.md](space-after-expiry.md) | A shorter retention left a third of the space in use |
| [repeated-commands.md](repeated-commands.md) | Operators' commands applied twice, and an upgrade dropped options |
| [calls-name-their-node.md](calls-name-their-node.md) | A node answered for another one whose address it had taken |
| [tombstones-block-declare-lost.md](tombstones-block-declare-lost.md) | `declare-lost` waited for a removed node |
| [moved-nodes.md](moved-nodes.md) | Moves, restore drills and emptied founders that split or blocked a cluster |
| [drain-with-down-member.md](drain-with-down-member.md) | A drain that could not finish was accepted |
| [up-after-removal.md](up-after-removal.md) | `up` did not resume after `node remove` |
| [second-history.md](second-history.md) | Spans that were acknowledged outside the cluster's history were discarded |
| [removed-node-access.md](removed-node-access.md) | A removed machine keeps its access |
| [restored-replicas.md](restored-replicas.md) | Restored former replicas destroyed their group's current replicas |
| [restore-later-node.md](restore-later-node.md) | A later node overwrote a restored cluster, and the order of seeds blocked a restore |
| [pending-link-reach.md](pending-link-reach.md) | A group lost a member behind a pending link |
| [waiting-direct-links.md](waiting-direct-links.md) | Waiting direct links truncated a group, or stopped sealing |
| [abandoned-link-rows.md](abandoned-link-rows.md) | A record listed a lost trace's links |
| [ignored-span-label.md](ignored-span-label.md) | An ignored span that still counted lost its label |
| [rpc-status-keys.md](rpc-status-keys.md) | A refused gRPC call was a repeat of the successful one |
| [diverging-replicas.md](diverging-replicas.md) | An upgrade or a rollback lost linked and large traces |
| [slow-link-work.md](slow-link-work.md) | Many links, chains and hubs delayed sealing |
| [quadratic-lookups.md](quadratic-lookups.md) | Trace IDs of one partition took quadratic time to look up |
| [link-round-trips.md](link-round-trips.md) | Round trips of link work delayed sealing on a slow network |
| [chain-backlog.md](chain-backlog.md) | A backlog of link chains never ended |
| [hub-in-a-backlog.md](hub-in-a-backlog.md) | A hub delays the earlier buckets of a backlog |
| [listing-round-trips.md](listing-round-trips.md) | A listing read the pages of a link group one after another |
| [large-trace-sealing.md](large-trace-sealing.md) | A large trace delayed the sealing of later buckets |
| [nearest-window.md](nearest-window.md) | Why a link can join a farther window |
| [external-parent.md](external-parent.md) | A flow with an external parent was never new |
| [unmarked-torn-traces.md](unmarked-torn-traces.md) | Torn traces were announced as new flows |
| [unstable-new.md](unstable-new.md) | `new` changed after sealing |
| [limited-service-marks.md](limited-service-marks.md) | One limited service suppressed every new flow |
| [shortened-answers.md](shortened-answers.md) | Partial answers were presented as whole |
| [shape-omissions.md](shape-omissions.md) | Searches and reports missed what a shape omits |
| [wrong-changes.md](wrong-changes.md) | `changes` gave wrong flows, causes and counts |
| [displayed-values.md](displayed-values.md) | Wrong values in views and reports |
| [rejected-input.md](rejected-input.md) | A rejected request applied in part, and zero selected a default |
| [silent-alerts.md](silent-alerts.md) | Alerts that did not fire |
| [service-limit-faults.md](service-limit-faults.md) | Service limits that hit the wrong service, or did not hold |
| [contradictions.md](contradictions.md) | Documents that contradicted each other |
| [faulty-machines.md](faulty-machines.md) | One machine that sent heartbeats stopped the cluster |
| [saturated-cores.md](saturated-cores.md) | A cluster on saturated cores stays unavailable |
| [slow-machine.md](slow-machine.md) | One slow machine kept the cluster behind |
| [slow-machine-after-suspension.md](slow-machine-after-suspension.md) | A slow machine regained all of its work after a suspension |
| [slow-reads-delay-sealing.md](slow-reads-delay-sealing.md) | A disk with slow reads delayed sealing, and its node was not evicted |
| [shared-resources.md](shared-resources.md) | Input that the specification allows is refused |
| [unreadable-spans.md](unreadable-spans.md) | Acknowledged spans exceeded the memory of a read |
| [costly-requests.md](costly-requests.md) | One request stalled the cluster or exceeded the memory budget |
| [slow-clients.md](slow-clients.md) | Slow or idle clients blocked the others |
| [stale-reads.md](stale-reads.md) | Reads used a node's outdated state |
| [export-skips.md](export-skips.md) | The export skipped valid traces, stopped at size and rate limits, and miscounted |
| [export-and-agent-review.md](export-and-agent-review.md) | The fixes of the export and the agent left one loss and caused five regressions |
| [export-ranges.md](export-ranges.md) | One trace blocked the export, or made a new leader repeat and miscount the later ones |
| [agent-queue-losses.md](agent-queue-losses.md) | The Collector's queue loses requests on a full disk, and in a crash at its start |
| [full-port-backoff.md](full-port-backoff.md) | The backoff of a client at a full port outlasted the mark |
| [cardinality-and-output.md](cardinality-and-output.md) | Wrong templates and excess in `cardinality`, long lines in `dump`, and errors in the Late spans view |
| [agent-and-clients.md](agent-and-clients.md) | The Collector agent, `send` and the JavaScript exporter lost or damaged spans |
| [damaged-store.md](damaged-store.md) | A damaged block destroyed a shard, and an unreadable one stopped it |
| [unchecked-repair.md](unchecked-repair.md) | A repair wrote to a deleted file and counted as a copy |
| [repeated-exits.md](repeated-exits.md) | A node exited once for each replica that it discarded |
| [damaged-indexes.md](damaged-indexes.md) | One damaged block of indexes on each replica lost a group |
| [abandoned-batches.md](abandoned-batches.md) | Batches that a leader had abandoned blocked storing |
| [reads-on-full-file-systems.md](reads-on-full-file-systems.md) | Reads failed while most file systems had no free byte |
| [damaged-streams.md](damaged-streams.md) | Damaged stream and checkpoint files counted as copies |
| [full-replica.md](full-replica.md) | A full replica never applied the expiry that would free it |
| [premature-ok.md](premature-ok.md) | `status` was OK before the copies existed |
| [colocated-logs.md](colocated-logs.md) | Both copies of a log stayed in one failure domain |
| [takeover-memory.md](takeover-memory.md) | A takeover exceeded the memory budget |
| [reserve-after-slow-node.md](reserve-after-slow-node.md) | One slow node made the cluster refuse spans for memory |
| [interrupted-parity-repair.md](interrupted-parity-repair.md) | A kill during a parity repair quarantined an intact store |
| [disks-that-fill-together.md](disks-that-fill-together.md) | Reads fail when most file systems fill within seconds |
| [replay-through-relays.md](replay-through-relays.md) | A takeover in a large cluster connected to every node |
| [windows-after-loss.md](windows-after-loss.md) | After a loss, late spans were stored as traces |
| [repeated-split-votes.md](repeated-split-votes.md) | Four split votes closed the OTLP ports of every node |
| [late-copies.md](late-copies.md) | Under load, missing copies of logs were restored at 4 MiB/s |
| [loose-checks.md](loose-checks.md) | Exemptions in the verifier and the simulation could hide a loss |
| [replaced-tests.md](replaced-tests.md) | Whether each replaced test is as strict as its predecessor |
| [operator-leads.md](operator-leads.md) | An empty option, growth without founders, and false damage |
| [changed-promises.md](changed-promises.md) | Documented behaviour that the fixes have changed |
| [upgrade-and-new.md](upgrade-and-new.md) | An upgrade hid new flows, and left torn traces unmarked |
| [listed-after-expiry.md](listed-after-expiry.md) | A bucket was listed and then removed after the retention had grown |
| [copies-fill-disk.md](copies-fill-disk.md) | Restored copies filled the disks and blocked storing |
| [restore-before-version-5.md](restore-before-version-5.md) | A restored backup of an earlier release expired at once |
| [placement-faults.md](placement-faults.md) | Placement let one machine or zone stop the cluster, and a drain stalled |
| [unmarked-losses.md](unmarked-losses.md) | Two rolled-back disks lost spans without a mark |
| [inexact-totals.md](inexact-totals.md) | Totals decreased, and abandoned HTTP requests count as late |
| [unreported-failures.md](unreported-failures.md) | Refusals for memory, lost blocks and failed commits went unreported |
| [agent-backlog.md](agent-backlog.md) | A fixed limit rejected the agent's backlog |
| [shared-queue-marks.md](shared-queue-marks.md) | A limit tore the traces of other services in a Collector's queue |
| [rejection-filters.md](rejection-filters.md) | A limited flood saturated the filters of rejected traces |
| [limit-in-the-many-links-script.md](limit-in-the-many-links-script.md) | The script `many_links_stop_sealing` reaches a correct service limit |
| [full-store-in-the-chain-script.md](full-store-in-the-chain-script.md) | The script `link_chains_delay_sealing` filled its store |
| [evaded-limits.md](evaded-limits.md) | Floods evaded the service limits and pacing |
| [pebble-panics.md](pebble-panics.md) | Pebble panicked after a disk error |
| [identity-regressions.md](identity-regressions.md) | Regressions and gaps in the fixes for moves, restores and lost nodes |
| [undone-restore.md](undone-restore.md) | A node without a backup undid a restore |
| [second-cluster.md](second-cluster.md) | A second cluster ran unnoticed next to the first |
| [rollout-probe.md](rollout-probe.md) | `/rolloutz` waited for a down node, and ignored closed ports |
| [four-voters.md](four-voters.md) | Replica moves during an upgrade passed through four voters |
| [second-cluster-regressions.md](second-cluster-regressions.md) | A drill stopped a later cluster, and a restarted founder marked every bucket |
| [declare-lost-after-power-loss.md](declare-lost-after-power-loss.md) | Withheld records blocked `declare-lost` |
| [withheld-and-damaged-records.md](withheld-and-damaged-records.md) | Two damaged `cluster` files kept a restarted cluster down |
| [later-metadata-replica.md](later-metadata-replica.md) | A later metadata replica stopped a restored cluster |
| [leader-transfer-on-full-disks.md](leader-transfer-on-full-disks.md) | Leadership transfers used up the space that an expiry had freed |
| [unrecognized-torn-traces.md](unrecognized-torn-traces.md) | Shared span IDs, name rules and proxies hid torn traces |
| [truncated-shapes.md](truncated-shapes.md) | A truncated shape hid unrelated flows, and missed a torn trace |
| [delivering-collector.md](delivering-collector.md) | One refusal to a healthy Collector hid new subflows of all services |
| [idle-gateways-and-renamed-orphans.md](idle-gateways-and-renamed-orphans.md) | An ignore rule hid renamed orphans, and two undone fixes of shared queues |
| [executable-in-a-small-budget.md](executable-in-a-small-budget.md) | Ordinary load exceeds a small memory budget |
| [stale-dns.md](stale-dns.md) | A stale DNS answer connected peers to the wrong node for good |
| [expired-shared-certificate.md](expired-shared-certificate.md) | An expired shared certificate left torn traces unmarked |
| [recurring-large-flow.md](recurring-large-flow.md) | A recurring large flow was charged as new flows |
| [jaeger-during-expiry.md](jaeger-during-expiry.md) | The Jaeger routes returned part of an expiring bucket |
| [silence-during-an-upgrade.md](silence-during-an-upgrade.md) | A machine that went silent during an upgrade was forgotten |
| [damaged-record-ignores-callers.md](damaged-record-ignores-callers.md) | A node with a damaged record ignored the members that called it |
| [store-limit-without-an-alert.md](store-limit-without-an-alert.md) | The store reached its limit without an alert |
| [fragments-of-incomplete-shapes.md](fragments-of-incomplete-shapes.md) | A fragment of an incomplete shape was announced as a new flow |
| [http10-shutdown.md](http10-shutdown.md) | nginx took an interrupted download over TLS for a complete one |
| [dead-name-server.md](dead-name-server.md) | No peer could be dialed while the first name server was down |
| [authority-runbook-wait.md](authority-runbook-wait.md) | Replacing the authority locked agents out for up to a minute |
| [interrupted-upload-and-error-tag.md](interrupted-upload-and-error-tag.md) | An interrupted upload got 400, and `error=true` depended on other spans |
| [forgotten-proxy-services.md](forgotten-proxy-services.md) | A restarted node forgot the services behind a proxy |
| [early-fragments.md](early-fragments.md) | A torn trace was announced if its whole flow was not stored yet |
| [long-pauses.md](long-pauses.md) | The marks ended while a process was still paused |
| [restarted-leader-ends-silence.md](restarted-leader-ends-silence.md) | A restarted leader ended the silence of a paused process |
| [backoff-marks.md](backoff-marks.md) | The marks did not match the backoff of refused clients |
| [silent-node.md](silent-node.md) | An SDK stayed on a silent node, and its torn traces were announced |
| [clock-jumps.md](clock-jumps.md) | A jump of both clocks postdated arrivals and hid refusals |
| [reused-host-names.md](reused-host-names.md) | A replacement with the same host name ended a silence |
| [short-partitions.md](short-partitions.md) | A short partition left torn traces unmarked |
| [short-pauses.md](short-pauses.md) | A short pause left torn traces unmarked |
| [suspended-machine.md](suspended-machine.md) | A suspended machine backdated arrivals |
| [late-command.md](late-command.md) | A command that had timed out was applied when the quorum returned |
| [slow-route.md](slow-route.md) | One faulty link between two nodes stopped the cluster |
| [faulty-link-between-zones.md](faulty-link-between-zones.md) | A faulty link between two zones stopped the cluster |
| [stopped-members.md](stopped-members.md) | Members that were stopped but not removed were counted wrongly |
| [drill-at-former-addresses.md](drill-at-former-addresses.md) | A drill at a cluster's former addresses interfered with it |
| [idle-peer-connections.md](idle-peer-connections.md) | Idle connections to the peer port made a node exit |
| [fixed-limit-backlog-bounds.md](fixed-limit-backlog-bounds.md) | A leader's crash limited compliant services, and one old span admitted a flood |
| [pattern-limit-healthy-names.md](pattern-limit-healthy-names.md) | The limit of a name pattern rejected healthy services |
| [backlog-limits.md](backlog-limits.md) | Backlogs started automatic limits, and two bounds of fixed limits were wrong |
| [large-backlogs.md](large-backlogs.md) | The agent discarded a backlog that exceeded the logs or the memory |
| [backlog-storing-time.md](backlog-storing-time.md) | The agent discarded a backlog that exceeded the storing time or the store's pace |
| [delayed-floods.md](delayed-floods.md) | A flood of delayed spans made the cluster refuse every service |
| [overload-thresholds.md](overload-thresholds.md) | Thresholds that differ from the second release's documentation |
| [first-service-flood.md](first-service-flood.md) | A flood of a new cluster's first service was not limited |
| [blocked-queue-backoff.md](blocked-queue-backoff.md) | The marks of a blocked queue ended during the Collector's backoff |
| [limits-masks-and-templates.md](limits-masks-and-templates.md) | Five bugs in the fixes of service limits, card masking and templates |
| [dropped-copy-before-version-5.md](dropped-copy-before-version-5.md) | A deleted copy counted as complete during an upgrade |
| [unnoticed-second-clusters.md](unnoticed-second-clusters.md) | Two kinds of second cluster went unnoticed |
| [removed-founders.md](removed-founders.md) | Removed founders that were started again created a second cluster |
| [restarted-second-cluster.md](restarted-second-cluster.md) | A stopped second cluster returned after `declare-lost` and a restart |
| [emptied-groups.md](emptied-groups.md) | A group whose replicas were all emptied stopped the cluster without a remedy |
| [lost-metadata.md](lost-metadata.md) | Restarted survivors could not recover destroyed metadata |
| [undone-erasure.md](undone-erasure.md) | A loss of the metadata undid an erasure |
| [export-during-erasure.md](export-during-erasure.md) | An erasure crashed the export of a partly sent trace |
| [old-metadata-replicas.md](old-metadata-replicas.md) | Metadata replicas with old disks lost records without a mark |
| [stale-replica-retention.md](stale-replica-retention.md) | A stale metadata replica restored an earlier `retention` |
| [leaderless-first-cluster.md](leaderless-first-cluster.md) | A second cluster outlived `declare-lost` |
| [indistinguishable-restores.md](indistinguishable-restores.md) | Why four known issues of restores have no fix |
| [leader-without-metadata.md](leader-without-metadata.md) | `declare-lost` chose a leader that had no metadata |
| [self-removal.md](self-removal.md) | `node remove` on the node itself succeeded too early |
| [declare-lost-and-damaged-drills.md](declare-lost-and-damaged-drills.md) | Three bugs of `declare-lost`, and a drill with the original's instance ID |
| [forced-shard-representatives.md](forced-shard-representatives.md) | A forced shard changed representatives without a mark |
| [emptied-node-joins-drill.md](emptied-node-joins-drill.md) | An emptied node joined a drill, and a damaged copy could not |
| [status-during-slow-handover.md](status-during-slow-handover.md) | `status` reported a lost quorum while a slow leader was replaced |
| [early-arrivals.md](early-arrivals.md) | Latency and shared suspensions backdated arrivals |
| [leader-clock-drift.md](leader-clock-drift.md) | Behind a proxy with unequal latency, the leader moved its own clock |
| [steady-service-limited.md](steady-service-limited.md) | Growth of all other services limited a steady one in a new cluster |
| [probe-slow-start.md](probe-slow-start.md) | A healthy node with a long round trip could stay evicted |
| [blocked-queue-first-retry.md](blocked-queue-first-retry.md) | A blocked queue was unmarked until its first retry |
| [repeated-block-counts.md](repeated-block-counts.md) | A bucket's `span_count` counted a request twice |
| [leads-of-the-last-tests.md](leads-of-the-last-tests.md) | Six small bugs from the leads of independent tests, and three leads without a fix |
| [reproduced-open-bugs.md](reproduced-open-bugs.md) | Six open bugs that had no test |
| [retained-logs-take-needed-space.md](retained-logs-take-needed-space.md) | Retained logs caused refusals and an alert |
| [merged-quarantines.md](merged-quarantines.md) | Different damage beyond the parity of each replica lost a group |
| [successive-quarantines.md](successive-quarantines.md) | A second quarantine during a recovery lost entries or delayed the merge |
| [leads-on-damaged-and-full-disks.md](leads-on-damaged-and-full-disks.md) | Five small bugs with damaged and full disks |
| [stale-mirrors-block-start.md](stale-mirrors-block-start.md) | Obsolete mirrors blocked a start after a rollback |
| [abandoned-commands.md](abandoned-commands.md) | An interrupted command overwrote a later one |
| [multipart-commands.md](multipart-commands.md) | A request was repeated after a part of it had applied |
| [stale-after-applying.md](stale-after-applying.md) | A command that had applied was reported as stale |
| [lost-checkpoint-replay.md](lost-checkpoint-replay.md) | The replay of a lost checkpoint never ended |
| [merged-row-locations.md](merged-row-locations.md) | A merge failed on damaged row locations |
| [paused-constant-id.md](paused-constant-id.md) | A large trace reset the count of a constant trace ID |
| [reordered-large-traces.md](reordered-large-traces.md) | One reordered request made successive large traces add up |
| [second-agent-backlog.md](second-agent-backlog.md) | A second agent's backlog counted as a growing queue |
| [successive-large-traces.md](successive-large-traces.md) | Successive large traces were limited as one trace ID |
| [replaced-claim-first-seen.md](replaced-claim-first-seen.md) | A replaced claim left a wrong `first_seen` |
| [agent-depth-limit.md](agent-depth-limit.md) | The agent discarded a gRPC request at its depth limit |
| [agent-shutdown.md](agent-shutdown.md) | The agent's shutdown waited for its closed loopback port |
| [agent-loopback-port.md](agent-loopback-port.md) | The agent's loopback port kept a second agent from starting, and delayed refusals |
| [agent-unmeasured-nesting.md](agent-unmeasured-nesting.md) | The agent discarded nesting that no processor sees, and overwrote attributes |
| [agent-cards-outside-strings.md](agent-cards-outside-strings.md) | The agent kept card numbers in keys, arrays and escaped text |
| [slow-uploads-and-large-requests.md](slow-uploads-and-large-requests.md) | Slow uploads caused the refusal of large requests |
| [empty-misplaced-spans.md](empty-misplaced-spans.md) | An empty array at a wrong level got a warning |
| [misplaced-spans.md](misplaced-spans.md) | JSON spans at a wrong level got a plain success |
| [export-fixture-deadline.md](export-fixture-deadline.md) | An export test failed in 3% of runs, and hanging traces delay other shards |
| [faulty-machines-and-zones.md](faulty-machines-and-zones.md) | A faulty machine with two nodes stopped the cluster |
| [later-baseline.md](later-baseline.md) | A later baseline hid a change of identity |
| [expired-late-range.md](expired-late-range.md) | The page showed no late spans for an expired range |
| [linked-trace-window.md](linked-trace-window.md) | The page described the wrong window of a linked trace |
| [sibling-pairs.md](sibling-pairs.md) | `diff` paired the wrong siblings |
| [large-flow-shifts.md](large-flow-shifts.md) | `changes` missed the slowdown of a large flow |
| [large-flow-causes.md](large-flow-causes.md) | `changes` named wrong causes for large flows |
| [expiring-group-export.md](expiring-group-export.md) | Members of an expiring group missed the export |
| [export-duplicates-after-expiry.md](export-duplicates-after-expiry.md) | The export sends a trace again after its first group has expired |
| [summary-schema.md](summary-schema.md) | Flow summaries did not match their schema |
| [marks-after-renames.md](marks-after-renames.md) | Name rules and a healthy Collector caused wrong marks |
| [agent-spool-and-messages.md](agent-spool-and-messages.md) | The spool delivered part of a request, and messages quoted card numbers |
| [delayed-retention-and-lost-overrides.md](delayed-retention-and-lost-overrides.md) | A delayed request shortened the retention, and a recovery forgot drains |
| [deltas-of-another-history.md](deltas-of-another-history.md) | A running node applied the deltas of another history |
| [expired-memberships.md](expired-memberships.md) | The export counted delivered traces as expired |
| [expired-verdicts.md](expired-verdicts.md) | A subset whose first record had expired was listed as new |
| [founder-without-a-log.md](founder-without-a-log.md) | A shard got no leader if a founder failed during its creation |
| [explanation-after-a-suspension.md](explanation-after-a-suspension.md) | A node with a stopped clock called an acknowledged trace unknown |
| [large-heartbeats.md](large-heartbeats.md) | An evicted node on a slow link was reported as down |
| [leader-clock-rate.md](leader-clock-rate.md) | A leader's stopped or fast clock moved cluster time |
| [misleading-reads.md](misleading-reads.md) | Misleading answers of the page and the commands |
| [proxy-status-keys.md](proxy-status-keys.md) | Status keys of proxies |
| [scan-reserve-after-a-burst.md](scan-reserve-after-a-burst.md) | After a burst, a node stayed at three cores |
| [slow-raft-store.md](slow-raft-store.md) | A node with a slow Raft store kept its shards |
| [unnamed-omitted-services.md](unnamed-omitted-services.md) | One large trace made every later flow a subset |
| [divergence-by-heartbeat.md](divergence-by-heartbeat.md) | A node with diverged records was told to empty its directory |
| [labels-of-truncated-flows.md](labels-of-truncated-flows.md) | A truncated flow with a new label was a subset |
| [missing-checksum-of-a-file.md](missing-checksum-of-a-file.md) | A flipped bit could remove a file's checksum together with a field |
| [replicas-of-another-history.md](replicas-of-another-history.md) | Shards mixed the replicas of two histories |
| [truncated-s3-object.md](truncated-s3-object.md) | A truncated S3 object stopped all links into the archive |
| [archive-late-hint.md](archive-late-hint.md) | A wrong hint hid late spans |
| [period-missed-during-a-read.md](period-missed-during-a-read.md) | A 404 omitted the period that the archive had just missed |
| [long-names-of-counters.md](long-names-of-counters.md) | Long names took the traffic counters to five times their limit |
| [attempts-of-an-unknown-outcome.md](attempts-of-an-unknown-outcome.md) | The verifier counted an agent's timeout as one attempt |
| [slow-link-leader.md](slow-link-leader.md) | Open: a shard stays on a leader that is slow only at links |
| [http-framing.md](http-framing.md) | Ambiguous framing on the OTLP/HTTP port |
| [kept-groups-delay-flows.md](kept-groups-delay-flows.md) | Kept groups delayed the groups of flows |
| [followers-in-one-zone.md](followers-in-one-zone.md) | A writer had both followers in one zone |
| [late-seal-on-saturated-cores.md](late-seal-on-saturated-cores.md) | A bucket was sealed after 134 s on saturated cores |
| [decreasing-counters.md](decreasing-counters.md) | Traffic counters decreased after a loss or a restore |
| [diluted-tail.md](diluted-tail.md) | `changes` missed a deploy with 3% slow requests |
| [large-traces-wait-for-each-other.md](large-traces-wait-for-each-other.md) | A slow large trace delayed the later ones of its shard |
| [erasure-selection.md](erasure-selection.md) | An erasure confused the windows of a trace ID, and a window with its late spans |
| [erased-logs-remained.md](erased-logs-remained.md) | `erase status` said `complete` while log files had the values |
| [hidden-windows.md](hidden-windows.md) | One window of a reused trace ID hid the others |
| [archive-expiry.md](archive-expiry.md) | The archive's expiry depended on uploads and on which nodes were up |
| [archive-errors.md](archive-errors.md) | An error of the archive was either final or stopped everything |
| [archive-uploads.md](archive-uploads.md) | The archive gave up periods that it had the time to upload |
| [restore-and-archive.md](restore-and-archive.md) | A restore trusted other incarnations' uploads, and unsynced files |
| [agent-and-incarnations.md](agent-and-incarnations.md) | An agent sent production's spans to a restore drill |
| [agent-answers.md](agent-answers.md) | An agent's answer left out rejected spans, or attempts |
| [spool-replay-tears-traces.md](spool-replay-tears-traces.md) | The replay tore slow traces, and waited for the age of a backup |
| [spool-undeliverable-requests.md](spool-undeliverable-requests.md) | One spooled request delayed or refused others |
| [spool-slow-link-and-hung-disk.md](spool-slow-link-and-hung-disk.md) | A slow link or a hung disk kept a spooling agent from a healthy cluster |
| [agent-connections.md](agent-connections.md) | A proxy's reload, the authority, old certificates, and agents that gathered in an upgrade |
| [shard-read-timeouts.md](shard-read-timeouts.md) | A slow read of a shard never finished, and downloads aborted each other |
| [variants-stop-verdicts.md](variants-stop-verdicts.md) | Variants of one large flow stopped all verdicts |
| [one-record-stops-verdicts.md](one-record-stops-verdicts.md) | One lost or large record stopped all later verdicts |
| [logs-block-storing.md](logs-block-storing.md) | Storing and the release of logs waited for each other |
| [keep-rule-fills-store.md](keep-rule-fills-store.md) | A keep rule filled the store after its pause |
| [exhausted-inodes.md](exhausted-inodes.md) | Nodes used up their inodes |
| [large-spans-exceed-memory.md](large-spans-exceed-memory.md) | Large spans and small budgets exceeded the memory budget |
| [millions-of-links.md](millions-of-links.md) | Millions of links exceed a budget of 512 MiB (open) |
| [stored-traces-in-links-and-pins.md](stored-traces-in-links-and-pins.md) | Links and pins could not use a trace that was already stored |
| [marks-without-a-cluster-fault.md](marks-without-a-cluster-fault.md) | One client, or a planned removal, marked every record |
| [link-scan-of-a-long-stop.md](link-scan-of-a-long-stop.md) | The link scan visited every empty bucket of a long stop |
| [export-refused-traces.md](export-refused-traces.md) | Refused traces held back the export of the others |
| [slow-verification.md](slow-verification.md) | The verifier took exponential time in a trace's unknown attempts |
| [bad-sectors.md](bad-sectors.md) | Bad sectors that were never recognized |
| [slow-stored-blocks.md](slow-stored-blocks.md) | One disk with slow reads made stored buckets unreadable |
| [damaged-blob-files.md](damaged-blob-files.md) | A damaged blob file made Pebble panic |
| [rolled-back-quorums.md](rolled-back-quorums.md) | Writes of a rolled-back quorum were lost without a mark (partly open) |
| [audit-log-gaps.md](audit-log-gaps.md) | The audit log missed reads |
| [benchmark-run-with-three-violations.md](benchmark-run-with-three-violations.md) | A benchmark without faults had three violations, one of them of P1 |
| [collector-file-masked-nothing.md](collector-file-masked-nothing.md) | The shipped Collector file led to no masking |
| [filter-precedence.md](filter-precedence.md) | `a \|\| b && c` selected other traces than in Tempo |
| [masking-rule.md](masking-rule.md) | The masker destroyed other values, and missed card numbers |
| [masking-without-a-lease.md](masking-without-a-lease.md) | A node without the metadata ignored a new `mask` |
| [open-wrong-answers.md](open-wrong-answers.md) | Reports, traffic metrics and searches that mislead |
| [refusal-alert-behind-agents.md](refusal-alert-behind-agents.md) | `FlowdedupRefusingSpans` stayed silent behind agents |
| [small-command-failures.md](small-command-failures.md) | Commands that failed, or gave a wrong remedy |
| [unconfirmed-deletion.md](unconfirmed-deletion.md) | A missing terminal confirmed a deletion |
| [verifier-accepted-masked-ids.md](verifier-accepted-masked-ids.md) | The verifier accepted destroyed IDs |
| [verifier-excused-late-work.md](verifier-excused-late-work.md) | The verifier excused missing kept traces and late archived links |
| [erasure-under-faults.md](erasure-under-faults.md) | An erasure missed matches by late spans under faults of the archive, after an upgrade and after a broad erasure |
| [owed-bytes-estimate.md](owed-bytes-estimate.md) | The estimate of the owed bytes is wrong in both directions |
