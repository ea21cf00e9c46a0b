package bootstrap

import (
	"fmt"

	"flowdedup/internal/cluster/state"
)

// A release of format version 5 created a second cluster if all founders were emptied and cut off. Once the first
// cluster reached them, they stored stopFileName and exited. Such a directory stays stopped after an upgrade.

const stopFileName = "stopped"

// secondClusterStop is the content of stopFileName. IncarnationID and Record are those of the first cluster.
type secondClusterStop struct {
	IncarnationID   uint64 `cbor:"InstanceID"`
	Record          *Record
	SecondClusterID uint64
}

// CheckSecondClusterStop returns a *RemovalError if the directory was stopped in the cluster of record.
func (d Directory) CheckSecondClusterStop(record *Record) error {
	stop, err := ReadStoredValue[secondClusterStop](d, stopFileName)
	if err != nil {
		return fmt.Errorf("this node was stopped in a second cluster: %w", err)
	}
	if stop == nil || stop.SecondClusterID != record.Configuration.ClusterID {
		return nil
	}
	return &RemovalError{
		Cluster: Incarnation{stop.IncarnationID, stop.Record.BuildState()},
		reason: fmt.Sprintf("this node has founded a second cluster while the older one at %v listed it as a member: "+
			"empty its data directory to rejoin that, or stop the older cluster and delete the file %q to keep this one",
			state.ListAddresses(stop.Record.Members), stopFileName),
	}
}

// ForkFileName is the second copy of the location in a cluster of copies that such a release has run.
const ForkFileName = "fork"

// readForkLocation returns nil if record names the incarnation itself, or if there is no intact copy.
func (d Directory) readForkLocation(record *StoredRecord) *Location {
	if record.IncarnationID != 0 {
		return nil
	}
	stored, _ := ReadStoredValue[Location](d, ForkFileName)
	return stored
}
