package bootstrap

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Config describes a node, its seeds and its options. It also configures the metadata.Service of the node.
type Config struct {
	Host host.Host
	// NonWaitingDisk is Host.Disk, except that a write fails if there is no space.
	NonWaitingDisk vfs.FS
	// Directory must exist. It has the files that docs/formats/metadata.md describes.
	Directory string
	// Self describes this node. Options, IsDown and IsDraining are ignored.
	Self state.Member
	// Seeds lists peer addresses of the cluster. One live seed suffices to join. See also CreateCluster.
	Seeds []string
	// Settings holds the values that the operator specified. A zero field takes its default in a new
	// cluster and the cluster's value otherwise. A conflicting value stops the process.
	Settings model.Settings
	// The fields from Limits to ExpectedNodeCount apply if this node creates the cluster. See also Options.
	// Zero values select the defaults. A TagKeys that is empty but not nil selects no keys.
	Limits             model.Limits
	TagKeys            []string
	NameRules          []model.NameRule
	MaxSiblingCount    *int
	DurationThresholds []time.Duration
	ExpectedNodeCount  int
	// Consensus hosts the Raft groups. The metadata.Service opens the metadata group and places all groups.
	Consensus *consensus.Service
	Transport *transport.Transport
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}
