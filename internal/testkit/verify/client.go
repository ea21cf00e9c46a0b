package verify

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/testkit/loadgen"
)

const (
	// startTimeout limits the retries of the reads that precede the load.
	startTimeout = 15 * time.Second
	// A node is skipped after a failed read, so that an unreachable node does not fail every sequence of reads.
	// It is skipped for longer if the read took idleTimeout. verifier.readFromEveryNode skips none.
	failedSkipCount       = 10
	unresponsiveSkipCount = 1000
	// idleTimeout limits the time for which a response may make no progress.
	idleTimeout = 20 * time.Second
	retryDelay  = 250 * time.Millisecond
)

// duration is a JSON string such as "30s".
type duration struct{ time.Duration }

func (d *duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// hexID is a trace ID or a fingerprint.
type hexID [16]byte

func (id *hexID) UnmarshalText(text []byte) error {
	if len(text) != 2*len(id) {
		return fmt.Errorf("ID %q does not have 32 hexadecimal digits", text)
	}
	_, err := hex.Decode(id[:], text)
	return err
}

func (id hexID) String() string { return hex.EncodeToString(id[:]) }

// apiBucket is an element of GET /api/v1/buckets.
type apiBucket struct {
	Start      time.Time `json:"start"`
	State      string    `json:"state"`
	TraceCount int64     `json:"trace_count"`
}

// apiRecord is a line of GET /api/v1/buckets/{start}/representatives.
type apiRecord struct {
	Bucket            time.Time      `json:"bucket"`
	Fingerprint       hexID          `json:"fingerprint"`
	IsComplete        bool           `json:"complete"`
	HasExternalParent bool           `json:"external_parent"`
	MayBePartial      bool           `json:"may_be_partial"`
	FirstSeen         time.Time      `json:"first_seen"`
	IsNew             bool           `json:"new"`
	SubsetOf          hexID          `json:"subset_of,omitzero"`
	RootDuration      apiHistogram   `json:"root_duration"`
	TraceID           hexID          `json:"trace_id"`
	WindowStart       time.Time      `json:"window_start"`
	StoredAt          time.Time      `json:"stored_at"`
	OccurrenceCount   int64          `json:"occurrence_count"`
	TraceIDs          []hexID        `json:"trace_ids"`
	IsTruncated       bool           `json:"truncated"`
	UnresolvedLinks   []hexID        `json:"unresolved_links"`
	Traces            jsontext.Value `json:"traces"`
	FurtherWindows    []apiWindow    `json:"further_windows"`
}

// apiWindow is an element of apiRecord.FurtherWindows.
type apiWindow struct {
	TraceID     hexID          `json:"trace_id"`
	WindowStart time.Time      `json:"window_start"`
	Traces      jsontext.Value `json:"traces"`
}

// apiClient sends each request to the next node in turn, so that the answers of all nodes are compared. It is not
// safe for concurrent use.
type apiClient struct {
	load         *loadgen.Config
	transport    *http.Transport
	addresses    []string
	requestCount int
	// skipCounts holds, by address, the number of times that a failed node is still skipped.
	skipCounts map[string]int
}

func newAPIClient(load *loadgen.Config, config *Config) *apiClient {
	return &apiClient{
		load: load, transport: load.NewHTTPTransport(), addresses: config.APIs, requestCount: max(0, load.ShardIndex),
		skipCounts: map[string]int{},
	}
}

// withAddress returns a client that reads only from address.
func (c *apiClient) withAddress(address string) *apiClient {
	return &apiClient{load: c.load, transport: c.transport, addresses: []string{address}, skipCounts: map[string]int{}}
}

func (c *apiClient) closeConnections() { c.transport.CloseIdleConnections() }

func (c *apiClient) selectAddress() string {
	for {
		address := c.addresses[c.requestCount%len(c.addresses)]
		c.requestCount++
		if c.skipCounts[address] == 0 {
			return address
		}
		c.skipCounts[address]--
	}
}

// progressReader restarts timer on every read.
type progressReader struct {
	io.Reader
	timer *time.Timer
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(idleTimeout)
	return r.Reader.Read(buffer)
}

// readResponse requests path and passes the body of a successful response to consume.
func (c *apiClient) readResponse(ctx context.Context, path string, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no data for %s", idleTimeout)) })
	address := c.selectAddress()
	defer func() {
		if !timer.Stop() {
			c.skipCounts[address] = unresponsiveSkipCount
		}
	}()
	body, err := c.load.OpenAPIResponse(ctx, c.transport, address, path)
	// A socket error says nothing about the cluster's answer, and a removed node would end every long sequence of reads.
	for attempt := 1; attempt < len(c.addresses) && errors.As(err, new(syscall.Errno)); attempt++ {
		c.skipCounts[address] = failedSkipCount
		address = c.selectAddress()
		body, err = c.load.OpenAPIResponse(ctx, c.transport, address, path)
	}
	if err != nil {
		c.skipCounts[address] = failedSkipCount
		return err
	}
	defer body.Close()
	if err := consume(progressReader{body, timer}); err != nil {
		return fmt.Errorf("read %s from %s: %w", path, address, err)
	}
	return nil
}

func (c *apiClient) getJSON(ctx context.Context, path string, result any) error {
	return c.readResponse(ctx, path, func(body io.Reader) error { return json.UnmarshalRead(body, result) })
}

// sendChange sends body, unless it is nil, as JSON.
func (c *apiClient) sendChange(ctx context.Context, method, path string, body any) (err error) {
	var encoded []byte
	if body != nil {
		encoded, err = json.Marshal(body)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	response, err := c.load.SendAPIRequest(ctx, c.transport, method, c.selectAddress(), path, encoded)
	if err != nil {
		return err
	}
	return response.Close()
}

// readRecords calls visit, concurrently, for at most limit records of the bucket that starts at bucketMs, whose trace
// IDs start with prefix. It returns true if it has read all such records.
func (c *apiClient) readRecords(
	ctx context.Context, bucketMs int64, prefix []byte, limit int, visit func(*apiRecord),
) (bool, error) {
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	isAtEnd := false
	parameters := url.Values{}
	if limit < math.MaxInt {
		parameters.Set("limit", strconv.Itoa(limit))
	}
	if len(prefix) > 0 {
		parameters.Set("trace_id_prefix", hex.EncodeToString(prefix))
	}
	path := "/api/v1/buckets/" + formatTime(bucketMs) + "/representatives?" + parameters.Encode()
	err := c.readResponse(ctx, path, func(body io.Reader) error {
		reader := bufio.NewReaderSize(body, 64<<10)
		for range limit {
			line, err := reader.ReadBytes('\n')
			if isAtEnd = errors.Is(err, io.EOF) && len(line) == 0; isAtEnd {
				return nil
			} else if err != nil {
				return err
			}
			decoders.Go(func() error {
				var record apiRecord
				if err := json.Unmarshal(line, &record); err != nil {
					return fmt.Errorf("decode a record of bucket %s: %w", formatTime(bucketMs), err)
				}
				visit(&record)
				return nil
			})
		}
		return nil
	})
	return isAtEnd, errors.Join(err, decoders.Wait())
}

// retryUntil calls operation until it succeeds, timeout has passed or ctx is done, and returns its last error.
func retryUntil(ctx context.Context, timeout time.Duration, operation func() error) error {
	for start := time.Now(); ; {
		// A slow attempt can fail on what it read long before the timeout.
		isLastAttempt := time.Since(start) >= timeout
		err := operation()
		if err == nil || isLastAttempt || loadgen.SleepContext(ctx, retryDelay) != nil {
			return err
		}
	}
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }
