package stream_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// scrubPeriod covers a pass over a few logs, the pause before it and the repair.
const scrubPeriod = time.Minute

// addBadSectors makes offset unreadable in each of the node's files with the given extension.
func (n *testNode) addBadSectors(extension string, offset int64) {
	for _, file := range n.ListFiles() {
		if strings.HasSuffix(file.Path, extension) && offset < file.Size {
			n.AddBadSector(file.Path, offset)
		}
	}
}

func (c *testCluster) replaceDisk(node *testNode) {
	crashNodes(node)
	node.replaceDisk()
	c.startNode(node)
}

func TestScrubRestoresLogsThatNothingReads(t *testing.T) {
	for name, damageLogs := range map[string]func(*testing.T, *testNode){
		"flipped bit": func(t *testing.T, node *testNode) { node.damageFiles(t, ".log", 30) },
		"bad sector":  func(_ *testing.T, node *testNode) { node.addBadSectors(".log", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				c.appendRequests()
				time.Sleep(settleTime)
				damageLogs(t, c.follower)
				time.Sleep(scrubPeriod)
				require.Zero(t, c.follower.service.GetStatus().DamagedEpochCount)
				c.replaceDisk(c.writer)
				c.requireAcknowledgedRequests(c.standby)
			})
		})
	}
}

func TestReadOfAnIncompleteCopyIsNotReportedAsDamage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		time.Sleep(settleTime)
		crashNodes(c.writer)
		time.Sleep(scrubPeriod)
		crashNodes(c.follower)
		c.setCopies(state.Copy{Node: c.standby.process.Node},
			state.Copy{Node: c.follower.process.Node, IsConfirmed: true})
		var reading sync.WaitGroup
		reading.Go(func() { c.requireAcknowledgedRequests(c.standby) })
		time.Sleep(2 * time.Second)
		damagedCount := c.standby.service.GetStatus().DamagedEpochCount
		c.startNode(c.follower)
		reading.Wait()
		require.Zero(t, damagedCount)
	})
}

func TestLastCopyIsGivenUpOnlyAfterALastingReadError(t *testing.T) {
	for name, isLasting := range map[string]bool{"lasting": true, "brief": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				c.appendRequests()
				time.Sleep(settleTime)
				c.follower.addBadSectors(".log", 0)
				c.replaceDisk(c.writer)
				time.Sleep(host.LastingErrorTime / 2)
				require.Positive(t, c.follower.service.GetStatus().DamagedEpochCount)
				require.Empty(t, c.metadata.GetState().Losses)
				if !isLasting {
					c.follower.RemoveBadSectors()
				}
				if time.Sleep(scrubPeriod); isLasting {
					c.readLocations(c.standby)
					require.NotEmpty(t, c.metadata.GetState().Losses)
				} else {
					c.requireAcknowledgedRequests(c.standby)
				}
			})
		})
	}
}

func TestStreamWithUnreadableIndexIsSealedAfterAPowerLoss(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.appendRequests()
		crashNodes(c.writer, c.follower)
		c.follower.addBadSectors(".index", 0)
		c.startNode(c.writer)
		c.startNode(c.follower)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestReleasedLogsThatAreDamagedInDifferentBlocksYieldTheirRuns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.metadata.GetTime()
		c.appendRequests()
		c.requireAcknowledgedRequests(c.standby)
		settings, end := c.metadata.GetState().Settings, c.metadata.GetTime()
		time.Sleep(settleTime)
		c.writer.damageFiles(t, ".log", 30)
		c.follower.damageFiles(t, ".log", 4096+30)
		c.metadata.updateState(func(state *state.State) {
			state.Cursor = end.Add(settings.Window + settings.Lookback + settings.EpochLength)
			state.IndexWatermark = settings.GetEpoch(first)
		})
		time.Sleep(settleTime)
		require.Empty(t, c.metadata.GetState().Losses)
		for _, node := range []*testNode{c.writer, c.follower} {
			require.Equal(t, map[byte]int{4: 3}, node.countIndexVersions(t))
			require.Len(t, node.ListFiles(), 3, "the logs are released")
		}
		_, err := c.standby.service.ReadIndexes(
			t.Context(), settings.GetEpoch(first), settings.GetEpoch(end), []model.Partition{0, 1, 2, 3})
		require.NoError(t, err)
	})
}
