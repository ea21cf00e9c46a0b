package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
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
		files := node.config.GetDirectory()
		expected, err := files.ReadRecord()
		require.NoError(c, err)
		require.NotNil(c, expected)
		visitFlippedBits(recordPath, func() {
			if record, err := files.ReadRecord(); !errors.Is(err, bootstrap.ErrDamagedFile) {
				require.NoError(c, err)
				require.Equal(c, expected, record)
			}
		})

		readLocation := func() bootstrap.Location {
			stored, _, err := files.ReadLocation(expected, node.getID())
			require.NoError(c, err)
			return stored
		}
		original := readLocation()
		require.NoError(c, host.WriteFile(disk, locationPath, nil))
		locations := []bootstrap.Location{original, readLocation()}
		require.NoError(c, files.WriteLocation(original))
		visitFlippedBits(locationPath, func() { require.Contains(c, locations, readLocation()) })
	})
}
