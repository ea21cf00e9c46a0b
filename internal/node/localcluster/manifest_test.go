package localcluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/node/localcluster"
)

func TestReadManifestRefusesOnlyANewerVersion(t *testing.T) {
	readManifest := func(content string) (*localcluster.Manifest, error) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(content), 0o600))
		return localcluster.ReadManifest(directory)
	}
	manifest, err := readManifest(`{"nodes":[{"id":"node-0"}]}`)
	require.NoError(t, err)
	require.Len(t, manifest.Nodes, 1)

	_, err = readManifest(`{"version":2,"nodes":[]}`)
	require.ErrorContains(t, err, "has version 2")
}
