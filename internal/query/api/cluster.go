package api

import (
	"time"

	"flowdedup/internal/platform/model"
)

// Stats is the response of GET /api/v1/stats. The counters start when the cluster is created.
type Stats struct {
	SpansAccepted         uint64 `json:"spans_accepted"`
	SpansLate             uint64 `json:"spans_late"`
	SpansLateWithError    uint64 `json:"spans_late_with_error"`
	RequestsRefused       uint64 `json:"requests_refused"`
	TracesDecided         uint64 `json:"traces_decided"`
	RepresentativesStored uint64 `json:"representatives_stored"`
	// LinkedTracesStored counts a trace once for each group in which it is not the representative.
	LinkedTracesStored uint64  `json:"linked_traces_stored"`
	LinksUnresolved    uint64  `json:"links_unresolved"`
	GroupsTruncated    uint64  `json:"groups_truncated"`
	DecisionLagSeconds float64 `json:"decision_lag_seconds"`
}

// Health classifies the condition of a cluster.
type Health string

// The values of Health.
const (
	HealthOK          Health = "ok"          // every promise holds and no node has failed
	HealthDegraded    Health = "degraded"    // decisions are on time, but an operator should act
	HealthDelayed     Health = "delayed"     // spans are refused or decisions wait
	HealthUnavailable Health = "unavailable" // the answering node cannot reach a metadata quorum
)

// Status is the response of GET /api/v1/status, which needs no quorum.
type Status struct {
	// Node is the node that answered.
	Node   model.NodeID `json:"node"`
	Health Health       `json:"health"`
	// Summary says in sentences whether the promises hold.
	Summary  string    `json:"summary"`
	Problems []Problem `json:"problems"`
	// Notices describe limited services, an unfinished upgrade and options without effect. They do not affect Health.
	Notices []Problem `json:"notices"`
	// LimitedServices names the services whose spans are rejected. Each has a notice.
	LimitedServices []string `json:"limited_services,omitempty"`
	// FormatVersion is absent until the node has reached a cluster.
	FormatVersion model.FormatVersion `json:"format_version,omitempty"`
	// Time and Leader are absent without a metadata quorum.
	Time               time.Time    `json:"time,omitzero"`
	Leader             model.NodeID `json:"leader,omitempty"`
	DecisionLagSeconds float64      `json:"decision_lag_seconds"`
	// IsCatchingUp is true while decisions have a backlog, or partitions are moving between live nodes.
	IsCatchingUp bool `json:"is_catching_up"`
	// IsOnlyExportDegraded is true if Health would be HealthOK without the export and the archive, so that a node may
	// be restarted.
	IsOnlyExportDegraded bool `json:"is_only_export_degraded,omitempty"`
	// Archive is absent without an archive.
	Archive *Archive `json:"archive,omitempty"`
	Nodes   []Node   `json:"nodes"`
}

// Archive describes the archive, which has the spans that arrived from From to To, except those of Missed.
type Archive struct {
	URL              string         `json:"url"`
	RetentionSeconds float64        `json:"retention_seconds"`
	From             time.Time      `json:"from"`
	To               time.Time      `json:"to"`
	Missed           []MissedPeriod `json:"missed"`
}

// MissedPeriod is a half-open range of arrival times.
type MissedPeriod struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Problem is one reason for which a cluster is not healthy.
type Problem struct {
	Description string `json:"description"`
	// Remedy says what an operator can do or run.
	Remedy string `json:"remedy,omitempty"`
}

// NodeState is the condition of one member.
type NodeState string

// The values of NodeState.
const (
	NodeUp         NodeState = "up"
	NodeDown       NodeState = "down"
	NodeDiskFailed NodeState = "disk_failed"
	NodeDraining   NodeState = "draining"
	NodeDrained    NodeState = "drained"
)

// Node describes one member. Without a metadata quorum its numbers are zero.
type Node struct {
	ID               model.NodeID `json:"id"`
	State            NodeState    `json:"state"`
	PeerAddress      string       `json:"peer_address"`
	APIAddress       string       `json:"api_address"`
	Machine          string       `json:"machine"`
	Zone             string       `json:"zone"`
	IsWritable       bool         `json:"writable"`
	PartitionCount   int          `json:"partition_count"`
	ReplicaCount     int          `json:"replica_count"`
	LeaderCount      int          `json:"leader_count"`
	StreamCount      int          `json:"stream_count"`
	StreamBytes      int64        `json:"stream_bytes"`
	StoreBytes       int64        `json:"store_bytes"`
	AssemblyBytes    int64        `json:"assembly_bytes"`
	ClockSkewSeconds float64      `json:"clock_skew_seconds"`
	// HasCounts is false without a metadata leader, and HasSizes without a current report of the node.
	HasCounts bool `json:"has_counts"`
	HasSizes  bool `json:"has_sizes"`
}

// NodeAction is an administrative operation on members: the last segment of its request path.
type NodeAction string

// The values of NodeAction.
const (
	DrainNodes       NodeAction = "drain"
	UndrainNodes     NodeAction = "undrain"
	RemoveNodes      NodeAction = "remove"
	DeclareNodesLost NodeAction = "declare-lost"
)

// NodeList is the request and the response of POST /api/v1/nodes/{action}.
type NodeList struct {
	Nodes []model.NodeID `json:"nodes"`
}

// Config is the response of GET and PATCH /api/v1/config.
type Config struct {
	Window                Duration `json:"window"`
	Bucket                Duration `json:"bucket"`
	Lookback              Duration `json:"lookback"`
	Retention             Duration `json:"retention"`
	MaxGroupTraces        int      `json:"max_group_traces"`
	MaxBucketLinkedTraces int      `json:"max_bucket_linked_traces"`
	PartitionCount        int      `json:"partition_count"`
	ShardCount            int      `json:"shard_count"`
	// EffectiveRetention exceeds Retention while a node's option protects restored buckets.
	EffectiveRetention Duration `json:"effective_retention,omitzero"`
	// Mask is MaskNone or MaskCardNumbers.
	Mask           string   `json:"mask"`
	MaskExemptKeys []string `json:"mask_exempt_keys"`
	// FormatVersion is the latest format version that every node reads.
	FormatVersion int `json:"format_version"`
	// IdentitySettings apply to the traces whose windows open now.
	IdentitySettings
	// Applied lists the identities of the retained buckets, and Scheduled those that have not taken effect. Both
	// are in ascending order of From.
	Applied   []Identity `json:"applied"`
	Scheduled []Identity `json:"scheduled"`
}

// The values of Config.Mask.
const (
	MaskNone        = "none"
	MaskCardNumbers = "card-numbers"
)

// IdentitySettings define flow identity.
type IdentitySettings struct {
	TagKeys            []string         `json:"tag_keys"`
	NameRules          []model.NameRule `json:"name_rules"`
	MaxSiblingCount    int              `json:"max_sibling_count"`
	DurationThresholds []Duration       `json:"duration_thresholds"`
}

// Identity is the definition of flow identity for the traces whose windows open at or after From.
type Identity struct {
	From time.Time `json:"from"`
	IdentitySettings
}

// GetLatestIdentity returns the last scheduled identity, or else the current one with a zero From.
func (c *Config) GetLatestIdentity() Identity {
	if len(c.Scheduled) > 0 {
		return c.Scheduled[len(c.Scheduled)-1]
	}
	return Identity{IdentitySettings: c.IdentitySettings}
}

// ConfigChange is the request of PATCH /api/v1/config. A nil field keeps its value.
type ConfigChange struct {
	Retention             *Duration `json:"retention,omitzero"`
	MaxGroupTraces        *int      `json:"max_group_traces,omitzero"`
	MaxBucketLinkedTraces *int      `json:"max_bucket_linked_traces,omitzero"`
	Mask                  *string   `json:"mask,omitzero"`
	// MaxSiblingCount is 0 for no limit.
	MaxSiblingCount *int `json:"max_sibling_count,omitzero"`
	// These fields replace the whole list. An empty list that is not nil clears it.
	DurationThresholds []Duration       `json:"duration_thresholds,omitzero"`
	TagKeys            []string         `json:"tag_keys,omitzero"`
	NameRules          []model.NameRule `json:"name_rules,omitzero"`
	MaskExemptKeys     []string         `json:"mask_exempt_keys,omitzero"`
	// ExpectedNameRules makes a change of flow identity fail unless it equals the latest name rules.
	ExpectedNameRules []model.NameRule `json:"expected_name_rules,omitzero"`
}
