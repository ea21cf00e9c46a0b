package export

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/testkit/simhost"
)

type exportRequest = collectorpb.ExportTraceServiceRequest

// fixture runs the export of shard 0 of 2 in a synctest bubble. It is the store, the network and the backend.
type fixture struct {
	collectorpb.UnimplementedTraceServiceServer

	t        *testing.T
	service  *Service
	listener *simhost.Loopback
	respond  responder

	mutex     sync.Mutex
	state     registry.ShardState
	changed   notify.Broadcast
	additions []registry.Addition
	// remoteAdditions and remoteCursor are those of shard 1.
	remoteAdditions []registry.Addition
	remoteCursor    uint64
	endTerm         context.CancelFunc
	traces          map[model.TraceKey][]byte
	// deliveries counts the accepted spans by name, without trailing spaces.
	deliveries map[string]int
	// isRemoteExpiryDelayed exempts shard 1 from state.ExpiredBefore.
	isRemoteExpiryDelayed bool
	// unreadableTrace exceeds the memory for reads.
	unreadableTrace model.TraceKey
	// summaryCounts counts the calls of GetSummary by shard.
	summaryCounts [2]int
	// onProgress, unless nil, runs in the worker's goroutine at each commit.
	onProgress func()
	// isCursorHeld makes state.State.Cursor zero, so that no addition settles.
	isCursorHeld atomic.Bool
	erasureCount atomic.Uint64
}

// reply is the backend's answer. The zero value accepts the request.
type reply struct {
	httpStatus        int
	contentType, body string
	grpcError         error
	// latency delays an HTTP response.
	latency time.Duration
}

// responder gets the span names and the size of a request.
type responder func(names []string, size int) reply

func startFixture(t *testing.T, scheme string, respond responder) *fixture {
	f := &fixture{
		t: t, listener: simhost.NewLoopback(), respond: respond,
		traces: map[model.TraceKey][]byte{}, deliveries: map[string]int{},
	}
	if scheme == "grpc" {
		server := grpc.NewServer()
		collectorpb.RegisterTraceServiceServer(server, f)
		go func() { _ = server.Serve(f.listener) }()
		t.Cleanup(server.Stop)
	} else {
		server := &http.Server{Handler: f}
		go func() { _ = server.Serve(f.listener) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	backend, err := NewBackend(f, scheme+"://backend.invalid:4317", map[string]string{"Authorization": "Bearer test"})
	require.NoError(t, err)
	f.service = New(Config{
		Backend: backend, Registry: new(registry.Service), Client: f, Metadata: f, Logger: slog.New(slog.DiscardHandler),
	})
	f.service.workers = []*worker{{Service: f.service, shard: f}, {Service: f.service, id: 1, shard: follower{}}}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, f.service.Run(t.Context())) })
	t.Cleanup(running.Wait)
	return f
}

type follower struct{ shardReplica }

func (follower) RunWhileLeader(context.Context, func(context.Context)) {}

func (f *fixture) updateStore(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
	f.changed.NotifyAll()
}

// storeTrace adds a representative in bucket 0 with one span for each of names.
func (f *fixture) storeTrace(names ...string) model.TraceKey {
	key := f.putTraceData(names...)
	f.addMember(registry.Member{Trace: key}, true)
	return key
}

// storeSharedTrace adds a representative of bucket 0 to shard 1, and makes it a member of a group of bucket 2.
func (f *fixture) storeSharedTrace(name string) {
	key := f.putTraceData(name)
	f.addRemoteMember(key, true)
	f.addMember(registry.Member{Record: registry.RecordKey{Bucket: 2}, Trace: key}, false)
}

// addRemoteMember adds key to a group of bucket 0 in shard 1.
func (f *fixture) addRemoteMember(key model.TraceKey, isRepresentative bool) {
	remote := registry.Member{Trace: key}
	for random := rand.NewChaCha8([32]byte{}); remote.Record.Fingerprint.GetShard(2) != 1; {
		_, _ = random.Read(remote.Record.Fingerprint[:])
	}
	f.updateStore(func() {
		f.remoteAdditions = append(f.remoteAdditions, registry.Addition{
			Sequence: uint64(len(f.remoteAdditions)), Member: remote, IsRepresentative: isRepresentative, StoredAt: f.GetTime(),
		})
	})
}

func (f *fixture) putTraceData(names ...string) (key model.TraceKey) {
	binary.BigEndian.PutUint64(key.ID[:], uint64(len(f.traces)+1))
	scope := new(tracepb.ScopeSpans)
	for _, name := range names {
		scope.Spans = append(scope.Spans, &tracepb.Span{Name: name})
	}
	resource := &tracepb.ResourceSpans{ScopeSpans: []*tracepb.ScopeSpans{scope}}
	data, err := proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{resource}})
	require.NoError(f.t, err)
	f.updateStore(func() { f.traces[key] = data })
	return key
}

func (f *fixture) storeTraces(count int, name string, interval time.Duration) {
	for range count {
		f.storeTrace(name)
		time.Sleep(interval)
	}
}

func (f *fixture) addMember(member registry.Member, isRepresentative bool) {
	f.updateStore(func() {
		f.additions = append(f.additions, registry.Addition{
			Sequence: f.state.NextSequence, Member: member, IsRepresentative: isRepresentative, StoredAt: f.GetTime(),
		})
		f.state.NextSequence++
	})
}

// requireResult requires, after 10 minutes, that the cursor is at the end, with these deliveries and skips.
func (f *fixture) requireResult(deliveries map[string]int, skips state.ExportSkips) {
	f.t.Helper()
	time.Sleep(10 * time.Minute)
	require.Equal(f.t, deliveries, f.getDeliveries())
	current, _ := f.watchShard()
	require.Equal(f.t, current.NextSequence, current.ExportCursor)
	skips.LastSkippedAt = current.ExportSkips.LastSkippedAt
	require.Equal(f.t, skips, *current.ExportSkips)
	require.Equal(f.t, &state.ExportStatus{IsEnabled: true, Skips: skips}, f.service.GetStatus())
}

func (f *fixture) getDeliveries() map[string]int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.deliveries)
}

func (f *fixture) handleRequest(request *exportRequest) reply {
	var names []string
	for _, resource := range request.GetResourceSpans() {
		for _, span := range resource.GetScopeSpans()[0].GetSpans() {
			names = append(names, strings.TrimSpace(span.GetName()))
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := f.respond(names, proto.Size(request))
	if result == (reply{latency: result.latency}) {
		for _, name := range names {
			f.deliveries[name]++
		}
	}
	return result
}

func (f *fixture) Export(ctx context.Context, request *exportRequest) (*exportResponse, error) {
	assert.Equal(f.t, []string{"Bearer test"}, grpcmetadata.ValueFromIncomingContext(ctx, "authorization"))
	return new(exportResponse), f.handleRequest(request).grpcError
}

// These are values of reply.httpStatus.
const closeConnection, withholdResponse = -1, -2

func (f *fixture) ServeHTTP(writer http.ResponseWriter, post *http.Request) {
	assert.Equal(f.t, "Bearer test", post.Header.Get("Authorization"))
	request := new(exportRequest)
	if body, err := io.ReadAll(post.Body); err != nil || proto.Unmarshal(body, request) != nil {
		panic(http.ErrAbortHandler)
	}
	result := f.handleRequest(request)
	_ = host.Sleep(post.Context(), result.latency)
	switch result.httpStatus {
	case 0:
	case withholdResponse:
		<-post.Context().Done()
	case closeConnection:
		panic(http.ErrAbortHandler)
	default:
		writer.Header().Set("Content-Type", result.contentType)
		writer.WriteHeader(result.httpStatus)
		_, _ = io.WriteString(writer, result.body)
	}
}

func (f *fixture) Listen(string) (net.Listener, error) { return f.listener, nil }

func (f *fixture) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return f.listener.DialContext(ctx)
}

func (f *fixture) GetTime() model.Time { return model.Time(time.Now().UnixMilli()) }

func (f *fixture) GetState() *state.State {
	state := &state.State{FormatVersion: model.LatestFormatVersion, Settings: model.Settings{Bucket: time.Millisecond}}
	state.Erasures = &model.Erasures{LastNumber: f.erasureCount.Load()}
	if !f.isCursorHeld.Load() {
		state.Cursor = f.GetTime()
	}
	return state
}

func (f *fixture) WatchState() (*state.State, <-chan struct{}) {
	changed := make(chan struct{})
	time.AfterFunc(time.Second, func() { close(changed) })
	return f.GetState(), changed
}

func (f *fixture) RunWhileLeader(ctx context.Context, lead func(context.Context)) {
	for ctx.Err() == nil {
		termContext, cancel := context.WithCancel(ctx)
		f.updateStore(func() { f.endTerm = cancel })
		lead(termContext)
	}
}

func (f *fixture) watchShard() (registry.ShardState, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state, f.changed.WatchNext()
}

func (f *fixture) WaitUntil(ctx context.Context, isReady func(*registry.ShardState) bool) error {
	for {
		if state, changed := f.watchShard(); isReady(&state) || notify.Wait(ctx, changed) != nil {
			return ctx.Err()
		}
	}
}

func (f *fixture) GetSummary(_ context.Context, shard model.Shard, _ model.TimeRange) (*registry.ShardSummary, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.summaryCounts[shard]++
	summary := &registry.ShardSummary{ShardState: f.state}
	if shard == 1 {
		summary.ShardState = registry.ShardState{ExportCursor: f.remoteCursor, ExpiredBefore: f.getExpiredBefore(shard)}
	}
	return summary, nil
}

// getExpiredBefore requires mutex.
func (f *fixture) getExpiredBefore(shard model.Shard) model.Time {
	if shard == 1 && f.isRemoteExpiryDelayed {
		return 0
	}
	return f.state.ExpiredBefore
}

func (f *fixture) ListAdditions(_ context.Context, shard model.Shard, from uint64) ([]registry.Addition, error) {
	return f.listRetained(shard, from, f.service.pendingLimit/8), nil
}

func (f *fixture) listRetained(shard model.Shard, from uint64, maxCount int) (retained []registry.Addition) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, addition := range [][]registry.Addition{f.additions, f.remoteAdditions}[shard][from:] {
		if len(retained) == maxCount {
			break
		}
		if addition.Member.Record.Bucket >= f.getExpiredBefore(shard) {
			retained = append(retained, addition)
		}
	}
	return retained
}

func (f *fixture) FindTrace(_ context.Context, ids ...model.TraceID) (memberships []registry.Membership, _ error) {
	additions := append(f.listRetained(0, 0, math.MaxInt), f.listRetained(1, 0, math.MaxInt)...)
	for _, addition := range additions {
		memberships = append(memberships, registry.Membership{
			Member: addition.Member, IsRepresentative: addition.IsRepresentative, StoredAt: addition.StoredAt,
		})
	}
	return slices.DeleteFunc(memberships, func(membership registry.Membership) bool {
		return !slices.Contains(ids, membership.Member.Trace.ID)
	}), nil
}

func (f *fixture) VisitTraceData(
	_ context.Context, _ model.Shard, keys []model.TraceKey, visit func(stored.Trace) error,
) error {
	for _, key := range keys {
		f.mutex.Lock()
		trace := stored.Trace{Data: f.traces[key]}
		if key == f.unreadableTrace {
			trace.ResizeReservation = func(int, int) error { return readbudget.ErrExhausted }
		}
		f.mutex.Unlock()
		if err := visit(trace); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) RecordExportProgress(_ context.Context, _ model.Shard, progress registry.ExportProgress) error {
	f.updateStore(func() {
		f.state.ExportCursor, f.state.ExportSkips, f.state.ExportedRanges = progress.Cursor, &progress.Skips, progress.Ranges
		if f.onProgress != nil {
			f.onProgress()
		}
	})
	return nil
}
