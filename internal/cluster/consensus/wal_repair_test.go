package consensus_test

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

func TestDamagedWriteAheadLogOfEveryReplicaIsRepaired(t *testing.T) {
	for name, damageFile := range map[string]func(*testing.T, *simhost.Machine, simhost.File){
		"flipped bits": func(t *testing.T, machine *simhost.Machine, file simhost.File) {
			for _, offset := range []int64{4, 20, 21, file.Size / 2, file.Size - 1} {
				require.NoError(t, machine.FlipBit(file.Path, offset))
			}
		},
		"bad sector": func(_ *testing.T, machine *simhost.Machine, file simhost.File) {
			machine.AddBadSector(file.Path, file.Size/2)
		},
		"truncated": func(t *testing.T, machine *simhost.Machine, file simhost.File) {
			disk := machine.Start().Disk
			content, err := host.ReadFile(disk, file.Path)
			require.NoError(t, err)
			require.NoError(t, host.WriteFile(disk, file.Path, content[:file.Size/2]))
			machine.Crash()
		},
		"deleted": func(t *testing.T, machine *simhost.Machine, file simhost.File) {
			disk := machine.Start().Disk
			require.NoError(t, disk.Remove(file.Path))
			require.NoError(t, host.SyncDirectory(disk, path.Dir(file.Path)))
			machine.Crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTables(t, func(t *testing.T, f *fixture) {
				f.writeKeys(20, 10<<10)
				f.requireReplicatedState(0)
				time.Sleep(6 * time.Second) // This exceeds walMirrorSyncInterval.
				for _, node := range f.Nodes {
					node.Crash()
				}
				for _, node := range f.Nodes {
					damagedCount := 0
					for _, file := range listFiles(node, "/wal/") {
						if path.Ext(file.Path) == ".log" && file.Size > 100 {
							damageFile(t, node.Machine, file)
							damagedCount++
						}
					}
					require.Positive(t, damagedCount)
					node.Start()
					require.False(t, node.GetInstance().Service.HasQuarantine())
				}
				f.requireReplicatedState(0)
			})
		})
	}
}
