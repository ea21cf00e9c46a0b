package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// minRetryDelay is the default of Config.RetryDelay, and the first delay between attempts to connect.
const minRetryDelay = 50 * time.Millisecond

// Generator sends the requests of a Workload.
type Generator struct {
	workload        *Workload
	config          *Config
	connectionCount int
	sender          Sender
	bodies          bodyBuilder
	history         History
	statistics      *statistics
	policy          exporterPolicy
	senderSlots     []chan struct{}
}

// New validates config and builds its workload. It opens no connection.
func New(config Config) (*Generator, error) {
	endpointCount := len(config.Endpoints)
	if endpointCount == 0 {
		return nil, errors.New("at least one endpoint is required")
	}
	workload, err := NewWorkload(config)
	if err != nil {
		return nil, err
	}
	queueCount := 1
	if workload.config.IsolateHosts {
		queueCount = workload.hostCount
	}
	policy := exporterPolicies[config.Exporter]
	return &Generator{
		policy:          policy,
		senderSlots:     policy.newSenderSlots(workload.hostCount),
		workload:        workload,
		config:          &workload.config,
		connectionCount: (workload.hostCount + endpointCount - 1) / endpointCount * endpointCount,
		bodies:          bodyBuilder{workload: workload},
		statistics:      newStatistics(config.Endpoints, queueCount),
	}, nil
}

// GetWorkload returns the workload that Run sends.
func (g *Generator) GetWorkload() *Workload { return g.workload }

// GetHistory returns the deliveries so far.
func (g *Generator) GetHistory() *History { return &g.history }

// GetSummary returns the totals so far.
func (g *Generator) GetSummary() Summary { return g.statistics.getSummary() }

// Run sends the workload, including delayed spans and retries after Config.Duration. Cancelling ctx ends the run
// early without an error, and leaves a History that can be verified. Run fails if the server rejects a request
// permanently. It must be called at most once.
func (g *Generator) Run(ctx context.Context) error {
	sender, closeSender, err := openSender(ctx, g.config, g.connectionCount)
	if err != nil {
		return err
	}
	defer closeSender()
	if g.sender = sender; g.config.WrapSender != nil {
		g.sender = g.config.WrapSender(sender)
	}
	startTime := time.Now()
	defer g.startSampling(startTime)()

	requests, ctx := errgroup.WithContext(ctx)
	isClosedLoop := g.config.Concurrency > 0
	if isClosedLoop {
		requests.SetLimit(g.config.Concurrency)
	}
	for request := range g.workload.IterateRequests() {
		// A closed loop falls behind the schedule, and omits the requests that it has not reached by its end.
		if isClosedLoop && g.config.Duration > 0 && time.Since(startTime) > g.workload.GetMaxOffset() {
			break
		}
		scheduledTime := startTime.Add(request.Offset)
		if SleepContext(ctx, time.Until(scheduledTime)) != nil {
			break
		}
		g.history.addRequest()
		if g.statistics.admitRequest(request, g.config.MaxQueuedSpans) {
			requests.Go(func() error { return g.processRequest(ctx, request, scheduledTime) })
		}
	}
	// The last sample must not precede the end of Config.Duration, even if the last request does.
	_ = SleepContext(ctx, g.config.Duration-time.Since(startTime))
	return requests.Wait()
}

// startSampling takes a sample every second. The returned function stops that and takes the last sample.
func (g *Generator) startSampling(startTime time.Time) (stop func()) {
	done := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for isRunning := true; isRunning; {
			select {
			case <-ticker.C:
			case _, isRunning = <-done:
			}
			sample := g.statistics.takeSample(startTime)
			if g.config.OnSample != nil {
				g.config.OnSample(sample)
			}
		}
	})
	return func() {
		close(done)
		sampler.Wait()
	}
}

// transmission is the state of one request across its attempts.
type transmission struct {
	sequence     int
	body         []byte
	connection   int
	key          randomKey
	failureCount int
}

// drawFraction returns the next uniform value in [0, 1) of the transmission.
func (t *transmission) drawFraction() float64 {
	t.key = t.key.deriveKey(0)
	return t.key.deriveFraction(1)
}

func (g *Generator) processRequest(ctx context.Context, request *Request, scheduledTime time.Time) error {
	if g.senderSlots != nil {
		select {
		case g.senderSlots[request.Host] <- struct{}{}:
			defer func() { <-g.senderSlots[request.Host] }()
		case <-ctx.Done():
			g.statistics.finishRequest(request, 0, false, 0)
			return nil
		}
	}
	body, releaseBody, err := g.bodies.buildBody(request)
	if err != nil {
		return fmt.Errorf("encode request %d: %w", request.Sequence, err)
	}
	current := transmission{
		sequence: request.Sequence,
		body:     body,
		// The offset spreads the hosts of all shards evenly over the endpoints.
		connection: (request.Host + g.config.ShardIndex*g.workload.hostCount) % g.connectionCount,
		key:        (^g.workload.key).deriveKey(uint64(request.Sequence)),
	}
	firstEndpoint := current.connection % len(g.config.Endpoints)
	response := g.sendWithRetries(ctx, &current)
	isAcknowledged, latency := response.Outcome == OutcomeAcknowledged, time.Since(scheduledTime)
	g.statistics.finishRequest(request, len(body), isAcknowledged, latency)
	if isAcknowledged && g.config.OnAcknowledgement != nil {
		g.config.OnAcknowledgement(Acknowledgement{request.Offset, latency, firstEndpoint})
	}
	if isAcknowledged && current.drawFraction() < g.config.DuplicateFraction {
		g.switchEndpoint(&current)
		response = g.sendWithRetries(ctx, &current)
	}
	if response.Outcome == OutcomeRejected {
		endpoint := g.config.Endpoints[current.connection%len(g.config.Endpoints)]
		return fmt.Errorf("endpoint %s rejected request %d: %w", endpoint, request.Sequence, response.Err)
	}
	// After a failed attempt the transport may still be reading the body.
	if current.failureCount == 0 {
		releaseBody()
	}
	return nil
}

// sendWithRetries returns the response to the last attempt. Without Config.IsolateHosts, each retry goes to a
// different endpoint.
func (g *Generator) sendWithRetries(ctx context.Context, current *transmission) Response {
	deadline := time.Now().Add(g.config.RetryTimeout)
	factor, timeout := cmp.Or(g.policy.backoffFactor, 2), g.config.RequestTimeout
	for backoff := g.config.RetryDelay; ; backoff = min(scaleDuration(backoff, factor), g.config.MaxRetryDelay) {
		if g.policy.hasTotalTimeout {
			timeout = min(timeout, time.Until(deadline))
		}
		response := g.sendAttempt(ctx, current, timeout)
		if response.Outcome == OutcomeAcknowledged || response.Outcome == OutcomeRejected {
			return response
		}
		current.failureCount++
		delay := g.policy.getRetryDelay(response.RetryDelay, scaleDuration(backoff, 0.5+current.drawFraction()))
		if time.Until(deadline) < delay || SleepContext(ctx, delay) != nil {
			return response
		}
		if !g.config.IsolateHosts {
			g.switchEndpoint(current)
		}
	}
}

func (g *Generator) sendAttempt(ctx context.Context, current *transmission, timeout time.Duration) Response {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	response := g.sender.Send(ctx, current.connection, current.body)
	end := time.Now()
	if response.ArrivalMs != 0 || response.IsSpooled || response.Outcome == OutcomeUnknown {
		g.history.addAttempt(current.sequence, attempt{start, end, response.ArrivalMs, response.IsSpooled})
	}
	for range response.AttemptCount - 1 {
		g.history.addAttempt(current.sequence, attempt{start: start, end: end})
	}
	endpoint := current.connection % len(g.config.Endpoints)
	g.statistics.addAttempt(endpoint, response, end.Sub(start))
	return response
}

// switchEndpoint selects a nearby host's connection to a random other endpoint, so that a failover opens no
// connection and spreads its load evenly.
func (g *Generator) switchEndpoint(current *transmission) {
	step := 1 + int(current.drawFraction()*float64(len(g.config.Endpoints)-1))
	current.connection = (current.connection + step) % g.connectionCount
}

// SleepContext waits for duration or until ctx is done, and returns ctx.Err().
func SleepContext(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
