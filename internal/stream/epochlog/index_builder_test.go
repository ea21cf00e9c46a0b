package epochlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestLogOfDerivedIndexSurvivesPowerLoss(t *testing.T) {
	machine := simhost.NewWorld(1).GetMachine("node")
	store, err := Open(machine.Start().Disk, "/streams", nil)
	require.NoError(t, err)
	key, block, padded := Key{Stream: 1, Epoch: 1}, NewBlock(nil, 0).NewCancellation(), make([]byte, blockAlignment)
	block.SetHeader(key, 0, 0)
	copy(padded, block)
	// A killed writer leaves a block that is written and not synced.
	log, err := store.createFile(File{key, LogFile}, LogFile, 0)
	require.NoError(t, err)
	require.NoError(t, host.SyncDirectory(store.disk, store.directory))
	_, err = log.Write(padded)
	require.NoError(t, err)
	require.NoError(t, log.Close())

	rules := model.IdentityHistory{{}}.GetEpochRules(model.Settings{}, key.Epoch)
	derivation := Derivation{Key: key, LogSize: blockAlignment, PartitionCount: 1}
	index, err := store.DeriveIndex(derivation, rules, &otlp.Scanner{})
	require.NoError(t, err)
	require.NoError(t, index.CheckStoredRuns())
	synced, err := host.ReadFile(machine.CloneSyncedFiles(), store.getPath(File{key, LogFile}))
	require.NoError(t, err)
	require.Len(t, synced, blockAlignment)
}
