package stream_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/metadata"
)

func TestReleaseStopsWhenADroppedCopyIsListedAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		setCopies := func(copies ...metadata.Copy) {
			for id := range c.metadata.GetState().Streams {
				c.metadata.updateStream(id, func(_ *metadata.State, held *metadata.Stream) {
					if len(held.Extents) > 0 {
						held.Copies = copies
					}
				})
			}
		}
		c.appendRequests()
		crashNodes(c.writer)
		time.Sleep(settleTime)
		crashNodes(c.follower, c.standby)
		setCopies()
		fileCount := len(c.follower.ListFiles())
		c.follower.diskHook = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove {
				setCopies(metadata.Copy{Node: c.follower.process.Node, IsConfirmed: true})
			}
			return nil
		}
		c.startNode(c.follower)
		time.Sleep(settleTime)
		require.Len(t, c.follower.ListFiles(), fileCount-1)
	})
}
