package state

import (
	"cmp"
	"reflect"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// Delta is the difference between two versions of the state. With a BaseVersion of zero it is a
// snapshot, which replaces any older version.
type Delta struct {
	BaseVersion    uint64
	Version        uint64
	Time           model.Time
	Frontier       model.Epoch
	Reported       model.Time
	CompleteCursor model.Time
	Cursor         model.Time
	LastStreamID   model.StreamID
	IndexWatermark model.Epoch `cbor:",omitempty"`
	CheckpointTime model.Time  `cbor:",omitempty"`

	Refusal     string  `cbor:",omitempty"`
	MaxSpanRate float64 `cbor:",omitempty"`
	OwedBytes   int64   `cbor:",omitempty"`

	// The remaining fields hold only what changed. A nil map value deletes its key.
	Configuration  *Configuration             `cbor:",omitempty"`
	MetadataGroup  *Group                     `cbor:",omitempty"`
	Members        map[model.NodeID]*Member   `cbor:",omitempty"`
	Streams        map[model.StreamID]*Stream `cbor:",omitempty"`
	Partitions     map[int]Assignment         `cbor:",omitempty"`
	Checkpoints    map[int]CheckpointCopies   `cbor:",omitempty"`
	Shards         map[int]Group              `cbor:",omitempty"`
	ServiceLimits  map[string]*quota.Limit    `cbor:",omitempty"`
	ServiceHistory *quota.Snapshot            `cbor:",omitempty"`
	KeepRules      *model.KeepRules           `cbor:",omitempty"`
	Masking        *model.Masking             `cbor:",omitempty"`
	Erasures       *model.Erasures            `cbor:",omitempty"`
	Archive        *Archive                   `cbor:",omitempty"`
	Refusals       *refusalChange             `cbor:",omitempty"`
	Rejections     *Rejections                `cbor:",omitempty"`
	Expiry         *Expiry                    `cbor:",omitempty"`
	Commands       map[uint64]*CommandResult  `cbor:",omitempty"`
	Evictions      map[model.NodeID]*Eviction `cbor:",omitempty"`
	// StreamUpdates holds the changed streams whose Extents are those of the base version, without them.
	StreamUpdates map[model.StreamID]Stream `cbor:",omitempty"`
}

// Configuration holds the fields of State that rarely change.
type Configuration struct {
	ClusterID         uint64
	Settings          model.Settings
	Limits            model.Limits
	Identity          model.IdentityHistory
	ExpectedNodeCount int
	Removed           []Replica
	Losses            []model.TimeRange
	FormatVersion     model.FormatVersion
	Version4From      model.Time `cbor:",omitempty"`
	Version5From      model.Time `cbor:",omitempty"`
	Version6From      model.Time `cbor:",omitempty"`
	Terms             []Term     `cbor:",omitempty"`
	ColdStartTime     model.Time `cbor:",omitempty"`
}

// GetConfiguration returns the fields of s that rarely change.
func (s *State) GetConfiguration() Configuration {
	return Configuration{
		s.ClusterID, s.Settings, s.Limits, s.Identity, s.ExpectedNodeCount, s.Removed, s.Losses, s.FormatVersion,
		s.Version4From, s.Version5From, s.Version6From, s.Terms, s.ColdStartTime,
	}
}

// SetConfiguration copies c to a cloned state, and allocates the partitions and shards of an empty one.
func (s *State) SetConfiguration(c Configuration) {
	s.ClusterID, s.Settings, s.Limits, s.Identity = c.ClusterID, c.Settings, c.Limits, c.Identity
	s.ExpectedNodeCount, s.Removed, s.Losses, s.Terms = c.ExpectedNodeCount, c.Removed, c.Losses, c.Terms
	s.ColdStartTime = c.ColdStartTime
	s.Version6From = c.Version6From
	s.FormatVersion, s.Version4From, s.Version5From = ResolveFormat(c.FormatVersion), c.Version4From, c.Version5From
	if s.Partitions == nil {
		s.Partitions = make([]Assignment, c.Settings.PartitionCount)
		s.Checkpoints = make([]CheckpointCopies, c.Settings.PartitionCount)
		s.Shards = make([]Group, c.Settings.ShardCount)
	}
}

// EncodeSnapshot returns the delta that builds state from nothing.
func EncodeSnapshot(state *State) []byte { return EncodeDelta(&State{}, state) }

// EncodeDelta returns the delta that turns base into next.
func EncodeDelta(base, next *State) []byte {
	return EncodeVersioned(next.FormatVersion, NewDelta(base, next))
}

// NewDelta returns the difference between base and next.
func NewDelta(base, next *State) *Delta {
	change := &Delta{
		BaseVersion: base.Version, Version: next.Version, Time: next.Time, Frontier: next.Frontier,
		Reported: next.Reported, CompleteCursor: next.CompleteCursor, Cursor: next.Cursor,
		LastStreamID: next.LastStreamID, Refusal: next.Refusal, IndexWatermark: next.IndexWatermark,
		MaxSpanRate:    next.MaxSpanRate,
		OwedBytes:      next.OwedBytes,
		CheckpointTime: next.CheckpointTime,

		Configuration:  diffValues(base.GetConfiguration(), next.GetConfiguration()),
		MetadataGroup:  diffValues(base.MetadataGroup, next.MetadataGroup),
		Members:        DiffMaps(base.Members, next.Members),
		Streams:        DiffMaps(base.Streams, next.Streams),
		Partitions:     diffSlices(base.Partitions, next.Partitions),
		Checkpoints:    diffSlices(base.Checkpoints, next.Checkpoints),
		Shards:         diffSlices(base.Shards, next.Shards),
		ServiceLimits:  DiffMaps(base.ServiceLimits, next.ServiceLimits),
		ServiceHistory: diffPointers(base.ServiceHistory, next.ServiceHistory),
		KeepRules:      diffPointers(base.KeepRules, next.KeepRules),
		Masking:        diffPointers(base.Masking, next.Masking),
		Erasures:       diffPointers(base.Erasures, next.Erasures),
		Archive:        diffPointers(base.Archive, next.Archive),
		Refusals:       diffRefusals(base.Refusals, next.Refusals),
		Rejections:     diffValues(base.Rejections, next.Rejections),
		Expiry:         diffValues(base.Expiry, next.Expiry),
		Commands:       DiffMaps(base.Commands, next.Commands),
		Evictions:      DiffMaps(base.Evictions, next.Evictions),
	}
	change.omitKnownExtents(base)
	return change
}

// omitKnownExtents moves entries from d.Streams to d.StreamUpdates. The extents of a stream take kilobytes, and the
// leader would send them to every node again whenever a copy is added or confirmed.
func (d *Delta) omitKnownExtents(base *State) {
	d.StreamUpdates = map[model.StreamID]Stream{}
	for id, stream := range d.Streams {
		if known := base.Streams[id]; known != nil && stream != nil && reflect.DeepEqual(known.Extents, stream.Extents) {
			update := *stream
			update.Extents = nil
			d.StreamUpdates[id] = update
			delete(d.Streams, id)
		}
	}
}

// IsRoutine reports whether d changes nothing in base on which a node must act promptly.
func (d *Delta) IsRoutine(base *State) bool {
	return d.Frontier == base.Frontier && d.Refusal == "" && base.Refusal == "" && d.Configuration == nil &&
		d.MetadataGroup == nil && len(d.ServiceLimits) == 0 && d.KeepRules == nil && d.Masking == nil && d.Erasures == nil &&
		len(d.Members)+len(d.Streams)+len(d.StreamUpdates)+len(d.Partitions)+len(d.Checkpoints)+len(d.Shards) == 0
}

// ApplyDeltas returns the result of applying encodedDeltas in order to base. It skips those that do
// not continue the state, and returns base itself if it skips all.
func ApplyDeltas(base *State, encodedDeltas ...[]byte) (*State, error) {
	state := base
	for _, encoded := range encodedDeltas {
		var change Delta
		if err := DecodeVersioned(encoded, &change); err != nil {
			return nil, err
		}
		switch {
		case change.BaseVersion == 0 && change.Version > state.Version:
			state = new(State).Clone()
		case change.BaseVersion != state.Version:
			continue
		case state == base:
			state = base.Clone()
		}
		change.applyTo(state)
	}
	return state, nil
}

func (d *Delta) applyTo(state *State) {
	state.Version, state.Time, state.Frontier = d.Version, d.Time, d.Frontier
	state.Reported, state.CompleteCursor, state.Cursor = d.Reported, d.CompleteCursor, d.Cursor
	state.LastStreamID, state.Refusal = d.LastStreamID, d.Refusal
	state.IndexWatermark, state.CheckpointTime = d.IndexWatermark, d.CheckpointTime
	state.MaxSpanRate, state.OwedBytes = d.MaxSpanRate, d.OwedBytes
	if d.Configuration != nil {
		state.SetConfiguration(*d.Configuration)
	}
	if d.MetadataGroup != nil {
		state.MetadataGroup = *d.MetadataGroup
	}
	patchMap(state.Members, d.Members)
	patchMap(state.Streams, d.Streams)
	for id, update := range d.StreamUpdates {
		update.Extents = state.Streams[id].Extents
		state.Streams[id] = &update
	}
	patchSlice(state.Partitions, d.Partitions)
	patchSlice(state.Checkpoints, d.Checkpoints)
	patchSlice(state.Shards, d.Shards)
	patchMap(state.ServiceLimits, d.ServiceLimits)
	patchMap(state.Commands, d.Commands)
	patchMap(state.Evictions, d.Evictions)
	if d.Expiry != nil {
		state.Expiry = *d.Expiry
	}
	state.ServiceHistory = cmp.Or(d.ServiceHistory, state.ServiceHistory)
	state.KeepRules = cmp.Or(d.KeepRules, state.KeepRules)
	state.Masking = cmp.Or(d.Masking, state.Masking)
	state.Erasures = cmp.Or(d.Erasures, state.Erasures)
	state.Archive = cmp.Or(d.Archive, state.Archive)
	state.Refusals = d.Refusals.applyTo(state.Refusals)
	state.Rejections = *cmp.Or(d.Rejections, &state.Rejections)
}

func diffValues[Value any](base, next Value) *Value {
	if reflect.DeepEqual(base, next) {
		return nil
	}
	return &next
}

func diffPointers[Value any](base, next *Value) *Value {
	if base == next {
		return nil
	}
	return next
}

// DiffMaps returns the entries of next that are not those of base, and nil for each deleted key.
func DiffMaps[Key comparable, Value any](base, next map[Key]*Value) map[Key]*Value {
	changes := map[Key]*Value{}
	for key, value := range next {
		if base[key] != value {
			changes[key] = value
		}
	}
	for key := range base {
		if next[key] == nil {
			changes[key] = nil
		}
	}
	return changes
}

func diffSlices[Value any](base, next []Value) map[int]Value {
	changes := map[int]Value{}
	for index := range next {
		if index >= len(base) || !reflect.DeepEqual(&base[index], &next[index]) {
			changes[index] = next[index]
		}
	}
	return changes
}

func patchMap[Key comparable, Value any](target, changes map[Key]*Value) {
	for key, value := range changes {
		if value == nil {
			delete(target, key)
		} else {
			target[key] = value
		}
	}
}

func patchSlice[Value any](target []Value, changes map[int]Value) {
	for index, value := range changes {
		target[index] = value
	}
}
