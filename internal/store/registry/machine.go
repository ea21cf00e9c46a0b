package registry

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/counters"
)

// machine is the consensus.StateMachine of one shard.
//
// It consists of layers, each of which embeds the previous one: rowMachine, bucketMachine, reportMachine and machine,
// which dispatches commands, applies those that no layer does, and owns the state that is published to readers.
type machine struct {
	reportMachine

	lastDecoded atomic.Pointer[decodedState]

	mutex                 sync.Mutex
	published             ShardState
	publishedLossyBuckets []model.TimeRange
	// changed is notified when published is replaced.
	changed notify.Broadcast
}

// rowMachine writes rows, the manifests of segments, and the tasks of queues. It owns the batch and State.
type rowMachine struct {
	// shard and settings never change, so they are safe for concurrent use. Load rewrites Snapshot.settings.
	shard    model.Shard
	settings model.Settings

	// Snapshot and batch refer to the argument of the running call. State is ahead of its row until Flush.
	Snapshot
	batch *consensus.Batch
}

// bucketMachine owns the summaries of buckets that Flush has yet to store, and the ranges of lossy buckets.
type bucketMachine struct {
	rowMachine
	dirtyBuckets map[model.Time]*BucketSummary
	// lossyBuckets covers the buckets with MayHaveLostSpans, and may include expired ones. Its array is never modified.
	lossyBuckets []model.TimeRange
}

// reportMachine applies the reports of assemblers. It owns the cursors of partitions, the counts and the traffic.
type reportMachine struct {
	bucketMachine
	// cursors holds, for each partition, the time before which its reports are applied.
	cursors         []model.Time
	areCursorsDirty bool
	counts          countsCache
	traffic         counters.Store
}

func newMachine(shard model.Shard, settings model.Settings) *machine {
	m := &machine{published: newShardState(shard, settings.Origin)}
	m.shard, m.settings = shard, settings
	m.dirtyBuckets = map[model.Time]*BucketSummary{}
	return m
}

// NewMachine implements consensus.MachineFactory.
func (m *machine) NewMachine() consensus.StateMachine { return newMachine(m.shard, m.settings) }

// Load implements consensus.StateMachine.
func (m *machine) Load(reader *consensus.Reader) error {
	m.resetReader(m, reader)
	m.decodeState(m.getRow(newKey(stateTable)))
	if m.err == nil && m.State.FormatVersion > formatVersion {
		return fmt.Errorf("registry shard %d has format version %d, but this program supports versions up to %d",
			m.shard, m.State.FormatVersion, formatVersion)
	}
	clear(m.dirtyBuckets)
	m.loadCursors()
	m.loadLossyBuckets()
	m.replayJournal()
	m.loadTraffic()
	m.publishState()
	return m.err
}

// Apply implements consensus.StateMachine. Its result is a commandResult.
func (m *machine) Apply(batch *consensus.Batch, command []byte) (any, error) {
	if err := validateCommand(command); err != nil {
		return nil, err
	}
	m.batch, m.reader = batch, &batch.Reader
	m.clearCaches()
	var result commandResult
	switch body := command[2:]; commandKind(command[1]) {
	case reportCommand:
		result = applyBody(m, body, m.applyReport)
	case updateCommand:
		result = m.applyRows(int(command[0]), body)
	case reserveCommand:
		result = applyBody(m, body, m.reserveBudget)
	case exportCommand:
		result = applyBody(m, body, m.advanceExportCursor)
	case expireCommand:
		result = applyBody(m, body, m.expireBuckets)
	case markLateCommand:
		result = applyBody(m, body, m.markLateTraces)
	case exportProgressCommand:
		result = applyBody(m, body, m.recordExportProgress)
	case registerPacksCommand:
		result = applyBody(m, body, m.registerPacks)
	case judgeCommand:
		result = applyBody(m, body, m.applyJudgement)
	case searchSegmentCommand:
		result = applyBody(m, body, m.addSearchSegment)
	case admitMatchesCommand:
		result = applyBody(m, body, m.admitMatches)
	case nameTrafficCommand:
		result = applyBody(m, body, m.nameTraffic)
	case pinCommand:
		result = applyBody(m, body, m.pinTrace)
	case eraseCommand:
		result = applyBody(m, body, m.applyErasure)
	case pinLateCommand:
		result = applyBody(m, body, m.pinLateSpans)
	}
	m.advanceSealing()
	return result, m.err
}

func validateCommand(command []byte) error {
	if len(command) < 2 || command[0] < baseVersion || command[0] > formatVersion ||
		commandKind(command[1]) < reportCommand || commandKind(command[1]) >= commandKindEnd {
		return fmt.Errorf("registry command has unknown version and kind %v; this program supports versions up to %d",
			command[:min(len(command), 2)], formatVersion)
	}
	return nil
}

func applyBody[Body any](m *machine, data []byte, apply func(Body) commandResult) commandResult {
	var body Body
	if err := codec.Decode(data, &body); err != nil {
		return commandResult{Rejection: err.Error()}
	}
	defer m.State.updateProgress()
	return apply(body)
}

// ApplyLoss implements consensus.StateMachine. It marks the unsealed buckets, whose spans may have been
// released on the evidence of work that only the lost replicas had.
func (m *machine) ApplyLoss(batch *consensus.Batch) error {
	m.batch, m.reader = batch, &batch.Reader
	m.markLoss(model.TimeRange{From: m.State.GetSealedTo(), To: slices.Max(m.cursors) + 1})
	return m.err
}

// Flush implements consensus.StateMachine.
func (m *machine) Flush(batch *consensus.Batch) error {
	for _, start := range slices.Sorted(maps.Keys(m.dirtyBuckets)) {
		if start >= m.State.ExpiredBefore {
			batch.Set(newKey(bucketTable).addTime(start), codec.Encode(m.dirtyBuckets[start]))
			m.addLossyBucket(m.dirtyBuckets[start])
		}
	}
	clear(m.dirtyBuckets)
	m.clearCaches()
	if m.areCursorsDirty {
		batch.Set(newKey(partitionTable), m.encodeCursors())
		m.areCursorsDirty = false
	}
	row := codec.Encode(&m.State)
	batch.Set(newKey(stateTable), row)
	m.lastDecoded.Store(&decodedState{row: string(row), state: m.State})
	return nil
}

// ObserveCommit implements consensus.CommitObserver.
func (m *machine) ObserveCommit() { m.publishState() }

func (m *machine) publishState() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.published, m.publishedLossyBuckets = m.State, m.lossyBuckets
	m.changed.NotifyAll()
}

// watchState returns the newest applied state, and a channel that is closed when it changes. It is safe for concurrent
// use.
func (m *machine) watchState() (ShardState, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.published, m.changed.WatchNext()
}

// editBucket returns the summary of the bucket that begins at start. Flush stores it.
func (m *bucketMachine) editBucket(start model.Time) *BucketSummary {
	summary := m.dirtyBuckets[start]
	if summary == nil {
		summary = new(m.GetBucket(start))
		m.dirtyBuckets[start] = summary
	}
	return summary
}

// GetBucket returns the summary of the bucket that begins at start.
func (s *rowSnapshot) GetBucket(start model.Time) BucketSummary {
	summary := BucketSummary{Start: start}
	s.getValue(newKey(bucketTable).addTime(start), &summary)
	return summary
}

func (m *bucketMachine) addTotals(bucket model.Time, totals Totals) {
	if (RecordKey{Bucket: bucket}).IsKept(m.settings) {
		m.State.Totals.KeptCount += totals.CompleteCount + totals.IncompleteCount + totals.LinkedCount
		return
	}
	m.editBucket(bucket).Totals.Add(totals)
	m.State.Totals.Add(totals)
}

// markLoss sets MayHaveLostSpans in the buckets that overlap starts.
func (m *bucketMachine) markLoss(starts model.TimeRange) {
	for start := m.settings.GetBucket(starts.From).From; start < starts.To; start = start.Add(m.settings.Bucket) {
		m.editBucket(start).MayHaveLostSpans = true
	}
}

// deleteRows deletes the rows of t whose first key field is in times. It is for tables that are usually empty.
func (m *rowMachine) deleteRows(t table, times model.TimeRange) {
	m.batch.DeleteEach(newKey(t).addTime(times.From), newKey(t).addTime(times.To))
}
