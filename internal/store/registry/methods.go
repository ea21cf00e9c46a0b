package registry

import (
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

type request[Argument any] struct {
	Shard    model.Shard
	Argument Argument
	// ReadID is random, and equal in all attempts of one call.
	ReadID uint64 `cbor:",omitempty"`
}

type response[Result any] struct {
	consensus.Redirect
	Result Result
	// Pending replaces Result while the job with request.ReadID is queued or running.
	Pending *pendingError `cbor:",omitempty"`
}

// method is a peer method that the leader of one shard serves.
type method[Argument, Result any] = transport.Method[request[Argument], response[Result]]

var (
	proposeMethod = method[[]byte, commandResult]{Name: "registry.Propose", Lane: transport.BulkLane}

	getSummaryMethod = newReadMethod[model.TimeRange, *ShardSummary]("registry.GetSummary")
	findTraceMethod  = newReadMethod[[]model.TraceID, []Membership]("registry.FindTrace")
	getRecordsMethod = newReadMethod[recordSelection, []*Record]("registry.GetRecords")
	getTracesMethod  = newReadMethod[[]model.TraceKey, [][]byte]("registry.GetTraces")

	getRepresentativesMethod = newReadMethod[[]RecordKey, []representativeData]("registry.GetRepresentatives")

	listRecordsMethod = newReadMethod[scan, page[*Record]]("registry.ListRecords")
	listFlowsMethod   = newReadMethod[scan, page[flowPage]]("registry.ListFlows")
	listLateMethod    = newReadMethod[scan, page[*model.LateCount]]("registry.ListLate")

	listMembersMethod    = newReadMethod[memberRange, []model.TraceKey]("registry.ListMembers")
	listTracesMethod     = newReadMethod[memberRange, [][]byte]("registry.ListTraces")
	listUnresolvedMethod = newReadMethod[linkRange, []model.TraceID]("registry.ListUnresolved")
	listAdditionsMethod  = newReadMethod[uint64, []Addition]("registry.ListAdditions")
)

// scan selects the rows whose keys are in [Lower, Upper).
type scan struct {
	Lower, Upper []byte
	PageSize     int
	Detail       Detail
	// AcceptsEntries is always true. A peer of format version 5 answers with rows of version 3 otherwise.
	AcceptsEntries bool `cbor:",omitempty"`
	// WithShapes selects Flow.Shape.
	WithShapes bool `cbor:",omitempty"`
	// Sought is for findFeaturesMethod.
	Sought *featureQuery `cbor:",omitempty"`
	// MinTraceCount is RecordQuery.MinTraceCount.
	MinTraceCount uint64 `cbor:",omitempty"`
	// TraceIDPrefix is RecordQuery.TraceIDPrefix.
	TraceIDPrefix []byte `cbor:",omitempty"`
	// Top is for listRecordsMethod, and the others are for listFlowsMethod. A peer of format version 5 ignores them.
	Selected *flowSelection `cbor:",omitempty"`
	Top      *topQuery      `cbor:",omitempty"`
	Nearest  *NearestQuery  `cbor:",omitempty"`
}

// page is a prefix of the result of a scan. Next is the Lower of the remainder, or empty at the end.
type page[Item any] struct {
	Items []Item
	Next  []byte
	// OmittedCount counts the matches of scan.Top that Items lacks.
	OmittedCount int `cbor:",omitempty"`
}

type recordSelection struct {
	Keys   []RecordKey
	Detail Detail
}

// memberRange selects the members of Record whose indexes are in [From, To).
type memberRange struct {
	Record   RecordKey
	From, To int
}

// linkRange selects the targets above After that were unresolved when Record had MemberCount members.
type linkRange struct {
	Record      RecordKey
	MemberCount int
	After       model.TraceID
}

// commandResult is the result of applying a command. Each kind of command sets at most one field.
type commandResult struct {
	Cursors      []model.Time `cbor:",omitempty"`
	GrantedCount int          `cbor:",omitempty"`
	HasMore      bool         `cbor:",omitempty"`
	// Traffic accompanies Cursors.
	Traffic *model.TrafficNumbers `cbor:",omitempty"`
	// Rejection is the reason for which the command had no effect.
	Rejection string `cbor:",omitempty"`
}
