package stream_test

import (
	"bytes"
	"io"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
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

// appendEpoch appends blockCount blocks with a span of id to the next epoch.
func (c *testCluster) appendEpoch(id model.TraceID, blockCount int) {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	for range blockCount {
		var batch summary.Batch
		request, rules := encodeRequest(c.t, id), c.writer.service.GetRules()
		dictionary := c.writer.service.GetDictionary(rules)
		_, _, err := new(otlp.Scanner).ScanAndEncode(request, rules, &batch, dictionary, make([]byte, 1000))
		require.NoError(c.t, err)
		_, err = c.appendPayload(otlp.Payload{Data: request}, &batch)
		require.NoError(c.t, err)
	}
}

// findLatestEpoch returns the highest epoch in the name of a file of the writer that has id.
func (c *testCluster) findLatestEpoch(id model.TraceID) (latest model.Epoch) {
	disk := c.writer.CloneSyncedFiles()
	names, err := disk.List("/streams")
	require.NoError(c.t, err)
	for _, name := range names {
		file, err := disk.Open("/streams/" + name)
		require.NoError(c.t, err)
		content, err := io.ReadAll(file)
		require.NoError(c.t, err)
		if parsed, _ := epochlog.ParseFileName(name); parsed.MayHaveSpans() && bytes.Contains(content, id[:]) {
			latest = max(latest, parsed.Epoch)
		}
	}
	return latest
}

// The status of an erasure relies on the names of the files.
func TestOutdatedMetadataPassesNoSpanToAnEpochAfterAnUnknownErasure(t *testing.T) {
	for _, age := range []time.Duration{0, 14 * time.Second} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			erased, other := model.TraceID([]byte("an erased trace.")), model.TraceID{1}
			for range 4 {
				c.appendEpoch(erased, 4)
			}
			lastEpoch := c.findLatestEpoch(erased)
			for range 4 {
				c.appendEpoch(other, 4)
			}
			c.metadata.updateState(func(current *state.State) {
				current.Time = c.metadata.GetTime().Add(-age)
				current.Cursor = current.Settings.GetEpochStart(lastEpoch + 1).Add(12 * time.Second)
			})
			for range 4 {
				c.appendEpoch(other, 4)
				c.appendEpoch(other, 1)
			}
			require.Equal(t, age == 0, c.findLatestEpoch(erased) > lastEpoch, "the metadata is %s old", age)
		})
	}
}
