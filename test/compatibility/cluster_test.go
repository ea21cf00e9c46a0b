package compatibility

import (
	"io/fs"
	"testing"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/test/simcluster"
)

const (
	window   = 2 * time.Second
	bucket   = 10 * time.Second
	lookback = 30 * time.Second
)

// startCluster starts the nodes with the disks in archive, or with empty disks if archive is nil.
func startCluster(t *testing.T, archive fs.FS) *simcluster.Cluster {
	c := simcluster.New(t, model.Settings{Window: window, Bucket: bucket, Lookback: lookback, ShardCount: 2})
	for index, machine := range c.Machines {
		if archive != nil {
			extractDisk(t, archive, machine.String(), c.Hosts[index].Disk)
		}
	}
	c.StartNodes()
	c.WaitUntilReady()
	return c
}
