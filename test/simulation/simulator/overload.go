//go:build simulation

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/internal/testkit/verify"
)

// Three nodes of one slow core get a verified steady load. For floodBucketCount buckets, a flood with other flows
// raises that to three times their capacity.
const (
	overloadBucket   = time.Minute
	floodBucketCount = 3
	floodDuration    = floodBucketCount * overloadBucket
	// aftermath is the time for which the steady load outlasts the flood.
	aftermath = 150 * time.Second

	// The costs have the proportions of a real node's: a request is 32 spans here, and 512 there.
	overloadBatchSize = 32
	scanCost          = 450 * time.Microsecond
	assemblyCost      = 175 * time.Microsecond
	storingCost       = 10 * time.Millisecond
	refusalCost       = 500 * time.Microsecond

	// Each flow has about as many spans in a bucket as one of 40,000 has at a million spans/s and the default bucket.
	overloadFlowCount, overloadServiceCount = 40, 30
	// capacity, in spans per second, leaves the time for storing each flow of both loads once in a bucket.
	capacity = 3 * float64(time.Second-2*overloadFlowCount*storingCost/3/(overloadBucket/time.Second)) /
		float64(scanCost+assemblyCost)
	steadyShare, floodShare = 0.7, 2.3
)

// clientKind is the retry policy of an exporter.
type clientKind struct {
	name   string
	policy loadgen.Config
	// Each host queues up to queuedSeconds of its spans, unless that is 0.
	queuedSeconds float64
}

// Those without an Exporter send any number of requests at a time.
var clientKinds = []clientKind{
	{"one attempt", loadgen.Config{RetryTimeout: time.Millisecond}, 10},
	{"every second", loadgen.Config{
		RetryDelay: time.Millisecond, MaxRetryDelay: time.Millisecond, RetryTimeout: 10 * time.Second,
	}, 3},
	{"SDK", loadgen.Config{Exporter: loadgen.ExporterSDK}, 0},
	{"Collector", loadgen.Config{Exporter: loadgen.ExporterCollector, RetryTimeout: time.Minute}, 20},
	{"long backoff", loadgen.Config{
		RequestTimeout: 5 * time.Second, RetryDelay: 5 * time.Second, MaxRetryDelay: 30 * time.Second,
		RetryTimeout: time.Minute,
	}, 20},
}

// overloadResult is what the clients and the readers of an overloaded cluster see.
type overloadResult struct {
	// MeanShare and LowestShare are parts of capacity that were acknowledged: during the flood, and in its worst 10 s.
	MeanShare, LowestShare float64
	// WholeShare is the part of the steady load's recurring flows that the flood's worst bucket has.
	WholeShare float64
	// ShapeCount counts the records of the flood's buckets, and NewCount the flows that changes announces as new.
	ShapeCount, NewCount int
	// LostShare is the part of the steady load's spans during the flood that its clients dropped.
	LostShare float64
	// LongestRefusal is the longest time from a failure on a connection to the start of its next success.
	LongestRefusal, LongestAttempt time.Duration
	// RecoveryTime is from the flood's last attempt to the last refusal.
	RecoveryTime, MaxLag time.Duration
}

func (r overloadResult) String() string {
	return fmt.Sprintf("acknowledged %.0f%% (lowest %.0f%%), whole %.1f%%, %d shapes, %d new, lost %.0f%%, "+
		"refused for %.1f s, longest attempt %.1f s, recovery %.0f s, lag %.0f s",
		100*r.MeanShare, 100*r.LowestShare, 100*r.WholeShare, r.ShapeCount, r.NewCount, 100*r.LostShare,
		r.LongestRefusal.Seconds(), r.LongestAttempt.Seconds(), r.RecoveryTime.Seconds(), r.MaxLag.Seconds())
}

// overloadRun records the attempts of both loads.
type overloadRun struct {
	*cluster
	result     overloadResult
	floodStart time.Time
	// acknowledgedSpans has a count for each second of the flood.
	acknowledgedSpans             [floodDuration / time.Second]float64
	lastRefusal, lastFloodAttempt time.Time
}

func newOverloadScenario() scenario {
	return scenario{
		NodeCount: 3, ZoneCount: 1, ConcurrentFaultCount: 1,
		Settings: model.Settings{
			Window: 30 * time.Second, Bucket: overloadBucket, Lookback: 90 * time.Second, PartitionCount: 48, ShardCount: 3,
		},
		NetworkLatency: simhost.Latency{Max: time.Millisecond}, SyncLatency: simhost.Latency{Max: 5 * time.Millisecond},
		WorkCosts: map[string]time.Duration{
			"scan": scanCost, "assemble": assemblyCost, "store": storingCost, "refuse": refusalCost,
		},
	}
}

func runOverload(seed uint64, logger *slog.Logger) {
	run := &overloadRun{cluster: startCluster(newOverloadScenario(), logger)}
	kind := clientKinds[seed%uint64(len(clientKinds))]
	go run.watchInvariants()
	waitUntil(progressTimeout, run.checkHealth)
	const warmUpTime = overloadBucket + 10*time.Second
	run.floodStart = time.Now().Add(warmUpTime + overloadBucket).Truncate(overloadBucket)
	time.Sleep(time.Until(run.floodStart.Add(-warmUpTime)))

	steady := run.newGenerator(kind, steadyShare, warmUpTime+floodDuration+aftermath)
	var flood sync.WaitGroup
	flood.Go(func() {
		time.Sleep(time.Until(run.floodStart))
		if err := run.newGenerator(kind, floodShare, floodDuration).Run(context.Background()); err != nil {
			failRun("flood: %v", err)
		}
	})
	checks := verify.Config{HasOtherClients: true, SealTimeout: 10 * time.Minute, SampleSize: 10}
	for _, server := range run.servers {
		checks.APIs = append(checks.APIs, server.addresses.API)
	}
	report, err := verify.Run(context.Background(), steady, checks)
	flood.Wait()
	if err == nil {
		run.summarizeRun(steady.GetSummary())
		logger.Info("overload", "clients", kind.name, "result", run.result.String())
		err = report.GetError()
	}
	if err != nil {
		failRun("verifier: %v", err)
	}
	run.checkResult(kind)
}

func (r *overloadRun) newGenerator(kind clientKind, share float64, duration time.Duration) *loadgen.Generator {
	load := kind.policy
	load.Seed, load.Rate, load.Duration = rand.Uint64(), share*capacity, duration
	load.Flows, load.Services, load.BatchSize = overloadFlowCount, overloadServiceCount, overloadBatchSize
	load.Window, load.Lookback, load.Dial = r.Settings.Window, r.Settings.Lookback, r.dialServer
	load.IsolateHosts, load.MaxQueuedSpans = true, int(kind.queuedSeconds*share*capacity)
	load.WrapSender = func(sender loadgen.Sender) loadgen.Sender { return r.recordAttempts(sender, share == floodShare) }
	for _, server := range r.servers {
		load.Endpoints = append(load.Endpoints, server.addresses.OTLPGRPC)
	}
	previousCount := time.Now()
	load.OnSample = func(sample loadgen.Sample) {
		second := int(previousCount.Sub(r.floodStart).Round(time.Second).Seconds())
		if previousCount = time.Now(); second >= 0 && second < len(r.acknowledgedSpans) {
			r.acknowledgedSpans[second] += float64(sample.AcknowledgedSpans)
		}
		lag := r.servers[0].getView().GetState().GetExcessLag()
		r.result.MaxLag = max(r.result.MaxLag, lag)
		r.logger.Info("sample", "second", second, "share", share, "lag", lag, "sample", sample.String())
	}
	generator, err := loadgen.New(load)
	if err != nil {
		failRun("create the load: %v", err)
	}
	return generator
}

func (r *overloadRun) recordAttempts(sender loadgen.Sender, isFlood bool) loadgen.Sender {
	refusedSince := map[int]time.Time{}
	return loadgen.SenderFunc(func(ctx context.Context, connection int, body []byte) loadgen.Response {
		startTime := time.Now()
		if isFlood {
			r.lastFloodAttempt = startTime
		}
		response := sender.Send(ctx, connection, body)
		r.result.LongestAttempt = max(r.result.LongestAttempt, time.Since(startTime))
		if response.Outcome == loadgen.OutcomeAcknowledged {
			if since, isRefused := refusedSince[connection]; isRefused {
				r.result.LongestRefusal = max(r.result.LongestRefusal, startTime.Sub(since))
			}
			delete(refusedSince, connection)
			return response
		}
		if r.lastRefusal = time.Now(); refusedSince[connection].IsZero() {
			refusedSince[connection] = r.lastRefusal
		}
		return response
	})
}

func (r *overloadRun) summarizeRun(steady loadgen.Summary) {
	const periodLength = 10
	result := &r.result
	result.LowestShare, result.WholeShare = 1, 1
	for period := range slices.Chunk(r.acknowledgedSpans[:], periodLength) {
		share := 0.0
		for _, spanCount := range period {
			share += spanCount / capacity / periodLength
		}
		result.LowestShare = min(result.LowestShare, share)
		result.MeanShare += share * periodLength / floodDuration.Seconds()
	}
	result.LostShare = float64(steady.DroppedSpans) / (steadyShare * capacity * floodDuration.Seconds())
	result.RecoveryTime = max(r.lastRefusal.Sub(r.lastFloodAttempt), 0)
	recurring := r.listFingerprints(r.floodStart.Add(-overloadBucket), true)
	for index := range floodBucketCount {
		stored := r.listFingerprints(r.floodStart.Add(time.Duration(index)*overloadBucket), false)
		missing := slices.DeleteFunc(slices.Clone(recurring), func(flow model.Fingerprint) bool {
			return slices.Contains(stored, flow)
		})
		result.WholeShare = min(result.WholeShare, 1-float64(len(missing))/float64(len(recurring)))
		result.ShapeCount += len(stored)
	}
	changes, err := r.servers[0].client.GetChanges(context.Background(), url.Values{
		"from": {r.floodStart.Format(time.RFC3339)}, "to": {r.floodStart.Add(floodDuration).Format(time.RFC3339)},
	})
	if err != nil {
		failRun("read the changes: %v", err)
	}
	result.NewCount = changes.NewCount
}

// listFingerprints returns those of a bucket. isUnaffected omits the flows that only refusals can have made.
func (r *overloadRun) listFingerprints(bucket time.Time, isUnaffected bool) (fingerprints []model.Fingerprint) {
	for record, err := range r.servers[0].client.ListFlows(context.Background(), bucket, url.Values{"summary": {"true"}}) {
		if err != nil {
			failRun("list the flows of %s: %v", bucket, err)
		}
		// Traces last seconds, so those of the bucket's end are torn.
		if !isUnaffected || record.IsComplete && record.WindowStart.Before(bucket.Add(overloadBucket-10*time.Second)) {
			fingerprints = append(fingerprints, record.Fingerprint)
		}
	}
	return fingerprints
}

// checkResult fails the run below the figures that the system reaches. It logs whether it meets the targets.
func (r *overloadRun) checkResult(kind clientKind) {
	result, retriesEverySecond := r.result, kind.policy.Exporter == "" && kind.policy.MaxRetryDelay <= time.Second
	minMeanShare, minWholeShare := 0.8, 0.95
	r.logger.Info("targets", "met", result.MeanShare >= minMeanShare && result.WholeShare >= minWholeShare)
	if kind.policy.Exporter != "" {
		minWholeShare = 0.85 // Each exporter drops from its own queue, at times that the server cannot select.
	} else if !retriesEverySecond {
		minMeanShare, minWholeShare = 0.7, 0.85
	}
	if result.MeanShare < minMeanShare || result.LowestShare < 0.5 || result.WholeShare < minWholeShare ||
		result.NewCount != overloadFlowCount || // The flood's own flows are new, and no torn trace is.
		retriesEverySecond && result.LongestRefusal > 10*time.Second || result.RecoveryTime > 30*time.Second {
		failRun("overload: %s clients see %s", kind.name, result)
	}
}
