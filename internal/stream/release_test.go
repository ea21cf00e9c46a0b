package stream_test

import (
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
)

// setCopies replaces the copies of every stream that has sealed records.
func (c *testCluster) setCopies(copies ...state.Copy) {
	for id := range c.metadata.GetState().Streams {
		c.metadata.updateStream(id, func(_ *state.State, held *state.Stream) {
			if len(held.Extents) > 0 {
				held.Copies = copies
			}
		})
	}
}

// isStreamFileRemoval includes the renaming to a spare file. It is false for temporary files.
func isStreamFileRemoval(operation errorfs.Op) bool {
	extension := path.Ext(operation.Path)
	isRemoval := operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRename
	return isRemoval && (extension == ".log" || extension == ".index")
}

func TestReleaseStopsWhenADroppedCopyIsListedAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		crashNodes(c.writer)
		time.Sleep(settleTime)
		crashNodes(c.follower, c.standby)
		c.setCopies()
		var removalCount atomic.Int32
		c.follower.diskHook = func(operation errorfs.Op) error {
			if isStreamFileRemoval(operation) {
				removalCount.Add(1)
				c.setCopies(state.Copy{Node: c.follower.process.Node, IsConfirmed: true})
			}
			return nil
		}
		c.startNode(c.follower)
		time.Sleep(settleTime)
		require.EqualValues(t, 1, removalCount.Load())
	})
}

func TestCopyThatIsListedAgainDuringASlowRemovalIsRestored(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.appendRequests()
		time.Sleep(settleTime)
		crashNodes(c.follower)
		removalResumed := make(chan struct{})
		c.follower.diskHook = func(operation errorfs.Op) error {
			if isStreamFileRemoval(operation) && path.Ext(operation.Path) == ".log" {
				<-removalResumed
			}
			return nil
		}
		c.startNode(c.follower)
		time.Sleep(settleTime)
		writerCopy := state.Copy{Node: c.writer.process.Node}
		c.setCopies(writerCopy)
		time.Sleep(settleTime)
		c.setCopies(writerCopy, state.Copy{Node: c.follower.process.Node})
		time.Sleep(settleTime)
		close(removalResumed)
		time.Sleep(settleTime)
		crashNodes(c.writer)
		c.requireAcknowledgedRequests(c.standby)
	})
}
