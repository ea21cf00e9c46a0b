package registry

import (
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

type request[Argument any] struct {
	Shard    model.Shard
	Argument Argument
}

type response[Result any] struct {
	consensus.Redirect
	Result Result
}

// method is a peer method that the leader of one shard serves.
type method[Argument, Result any] = transport.Method[request[Argument], response[Result]]

var (
	proposeMethod      = method[[]byte, commandResult]{Name: "registry.Propose", Lane: transport.BulkLane}
	waitForQueueMethod = method[TaskID, transport.Empty]{Name: "registry.WaitForQueue", Lane: transport.BulkLane}

	getSummaryMethod = method[model.TimeRange, *ShardSummary]{Name: "registry.GetSummary", Lane: transport.BulkLane}
	findTraceMethod  = method[[]model.TraceID, []Membership]{Name: "registry.FindTrace", Lane: transport.BulkLane}
	getRecordsMethod = method[recordSelection, []*Record]{Name: "registry.GetRecords", Lane: transport.BulkLane}
	getTracesMethod  = method[[]model.TraceKey, [][]byte]{Name: "registry.GetTraces", Lane: transport.BulkLane}

	getRepresentativesMethod = method[[]RecordKey, []representativeData]{
		Name: "registry.GetRepresentatives", Lane: transport.BulkLane,
	}

	listRecordsMethod = method[scan, page[*Record]]{Name: "registry.ListRecords", Lane: transport.BulkLane}
	listFlowsMethod   = method[scan, page[flowRows]]{Name: "registry.ListFlows", Lane: transport.BulkLane}
	listLateMethod    = method[scan, page[*model.LateCount]]{Name: "registry.ListLate", Lane: transport.BulkLane}

	listMembersMethod    = method[memberRange, []model.TraceKey]{Name: "registry.ListMembers", Lane: transport.BulkLane}
	listTracesMethod     = method[memberRange, [][]byte]{Name: "registry.ListTraces", Lane: transport.BulkLane}
	listUnresolvedMethod = method[linkRange, []model.TraceID]{Name: "registry.ListUnresolved", Lane: transport.BulkLane}
	listAdditionsMethod  = method[uint64, []Addition]{Name: "registry.ListAdditions", Lane: transport.BulkLane}
)

// scan selects the rows whose keys are in [Lower, Upper).
type scan struct {
	Lower, Upper []byte
	PageSize     int
	Detail       Detail
}

// page is a prefix of the result of a scan. Next is the Lower of the remainder, or empty at the end.
type page[Item any] struct {
	Items []Item
	Next  []byte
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
	// Rejection is the reason for which the command had no effect.
	Rejection string `cbor:",omitempty"`
}
