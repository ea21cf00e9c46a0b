package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestFlippedBitNeverChangesTheRecordOrTheLocation(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		node := c.nodes[0]
		node.stop()
		disk := node.config.Host.Disk
		visitFlippedBits := func(path string, visit func()) {
			original, err := host.ReadFile(disk, path)
			require.NoError(c, err)
			for bit := range 8 * len(original) {
				original[bit/8] ^= 1 << (bit % 8)
				require.NoError(c, host.WriteFile(disk, path, original))
				original[bit/8] ^= 1 << (bit % 8)
				visit()
			}
		}
		expected, err := node.loadRecord()
		require.NoError(c, err)
		require.NotNil(c, expected)
		visitFlippedBits(node.getRecordPath(), func() {
			if record, err := node.loadRecord(); record != nil || err != nil {
				require.NoError(c, err)
				require.Equal(c, expected, record)
			}
		})

		require.NoError(c, node.loadLocation(expected))
		locations := []location{node.startLocation, inferLocation(expected, node.getID())}
		visitFlippedBits(node.getLocationPath(), func() {
			node.startLocation = location{}
			require.NoError(c, node.loadLocation(expected))
			require.Contains(c, locations, node.startLocation)
		})
	})
}
