package consensus_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/test/knownissues"
)

func (f *fixture) restartNodes() {
	for _, node := range f.Nodes {
		node.Crash()
	}
	for _, node := range f.Nodes {
		node.Start()
	}
}

func TestGroupSurvivesADifferentDamagedKeyOnEachReplica(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for index := range f.Nodes {
			key := fmt.Sprint("key", len(f.expected))
			f.expected[key] = makeRandomValue(index)
			_, err := f.callLeader(f.client, key, f.expected[key], time.Minute)
			require.NoError(t, err)
		}
		f.requireReplicatedState(0)
		f.restartNodes() // This moves the values to blob files.
		f.requireReplicatedState(0)
		for index, node := range f.Nodes {
			part, flipCount := []byte(makeRandomValue(index)[1000:1016]), 0
			for _, file := range listFiles(node, ".blob") {
				content, err := host.ReadFile(node.Machine.CloneSyncedFiles(), file.Path)
				require.NoError(t, err)
				for offset := range content {
					if bytes.HasPrefix(content[offset:], part) {
						require.NoError(t, node.Machine.FlipBit(file.Path, int64(offset)))
						flipCount++
					}
				}
			}
			require.Positive(t, flipCount)
		}
		for _, node := range f.Nodes {
			require.ErrorContains(t, node.WaitForExit(), "checksum mismatch")
		}
		f.restartNodes()
		_, err := f.callLeader(f.client, "key0", "", time.Minute)
		knownissues.ExpectFailure(t, err)
	})
}

// makeRandomValue returns a value that fills a block of its own, and does not compress.
func makeRandomValue(seed int) string {
	value := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(value)
	return base64.RawStdEncoding.EncodeToString(value)
}

func TestGroupServesReadsOnFullFileSystems(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.requireReplicatedState(0)
		for _, node := range f.Nodes {
			node.Machine.SetDiskCapacity(1)
		}
		_, err := f.callLeader(f.client, "key0", "second", 10*time.Second)
		require.Error(t, err)
		_, err = f.callLeader(f.client, "key0", "", 10*time.Second)
		for _, node := range f.Nodes {
			node.Machine.SetDiskCapacity(0)
		}
		f.requireReplicatedState(0)
		knownissues.ExpectFailure(t, err)
	})
}
