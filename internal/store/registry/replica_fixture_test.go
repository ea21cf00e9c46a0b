package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

var replicaSettings = model.Settings{Bucket: 10 * time.Minute, PartitionCount: 2, ShardCount: 1, Origin: 600_000}

// testReplica is a state machine and its rows, without Raft.
type testReplica struct {
	*machine
	t     testing.TB
	store *pebble.DB
}

// testLogger implements pebble.Logger.
type testLogger struct{ testing.TB }

func (testLogger) Infof(string, ...any) {}

func newTestReplica(t testing.TB) *testReplica {
	store, err := pebble.Open("", &pebble.Options{
		FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 64 << 20,
		Logger: testLogger{t},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	r := &testReplica{t: t, store: store}
	r.restart()
	return r
}

func (r *testReplica) restart() {
	r.machine = newMachine(0, replicaSettings)
	r.reloadRows()
}

// reloadRows calls Load as the installation of a snapshot does.
func (r *testReplica) reloadRows() {
	require.NoError(r.t, r.Load(raftstore.NewReader(r.store, nil, nil)))
	r.State.FormatVersion = formatVersion
}

func (r *testReplica) applyCommand(command []byte) {
	writes := r.store.NewIndexedBatch()
	batch := raftstore.NewBatch(writes)
	batch.Reader = *raftstore.NewReader(writes, nil, nil)
	_, err := r.Apply(batch, command)
	require.NoError(r.t, err)
	require.NoError(r.t, r.Flush(batch))
	require.NoError(r.t, writes.Commit(pebble.NoSync))
	require.NoError(r.t, writes.Close())
}

// encodeReport returns the command of a report that fits in one.
func encodeReport(report *model.Report, countsLimit int) []byte {
	part := splitReport(report, true, nil)[0]
	part.CountsLimit = countsLimit
	return encodeCommand(reportCommand, part)
}

// hashRows omits the values of segments, whose compression depends on the processor.
func (r *testReplica) hashRows() uint64 {
	hash := xxh3.New()
	require.NoError(r.t, raftstore.NewReader(r.store, nil, nil).Scan([]byte{0}, []byte{255},
		func(rowKey, value []byte) (bool, error) {
			if table(rowKey[0]) == segmentTable {
				value = nil
			}
			_, err := hash.Write(slices.Concat(rowKey, value))
			return true, err
		}))
	return hash.Sum64()
}
