package metadata

import (
	"errors"
	"fmt"
	"io/fs"

	"flowdedup/internal/platform/host"
)

// A release of format version 5 created a second cluster if all founders were emptied and cut off. Once the first
// cluster reached them, they stored stopFileName and exited. Such a directory stays stopped after an upgrade.

const stopFileName = "stopped"

// secondClusterStop is the content of stopFileName. IncarnationID and Record are those of the first cluster.
type secondClusterStop struct {
	IncarnationID   uint64 `cbor:"InstanceID"`
	Record          *clusterRecord
	SecondClusterID uint64
}

// checkSecondClusterStop returns a *RemovalError if the directory was stopped in the cluster of record.
func (s *Service) checkSecondClusterStop(record *clusterRecord) error {
	path := s.config.Host.Disk.PathJoin(s.config.Directory, stopFileName)
	data, err := host.ReadFile(s.config.Host.Disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stop secondClusterStop
	if err == nil {
		err = decodeFile(data, &stop)
	}
	if err != nil {
		return fmt.Errorf("this node was stopped in a second cluster: read %s: %w", path, err)
	}
	if stop.SecondClusterID != record.Configuration.ClusterID {
		return nil
	}
	return &RemovalError{
		Cluster: Instance{stop.IncarnationID, stop.Record.buildState()},
		reason: fmt.Sprintf("this node has founded a second cluster while the older one at %v listed it as a member: "+
			"empty its data directory to rejoin that, or stop the older cluster and delete the file %q to keep this one",
			listAddresses(stop.Record.Members), stopFileName),
	}
}
