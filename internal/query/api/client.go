package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

const maxErrorBodySize = 64 << 10

// BaseVersionHeader keeps a delayed change from overwriting a later one. A client sends 0, and repeats its request with
// the value of each 409 response.
const BaseVersionHeader = "Flowdedup-Base-Version"

// Client calls the API of one node. A response whose status is not 200 is returned as an *Error.
// docs/api.md lists the query parameters that the methods pass through.
type Client struct {
	// HTTPClient sends the requests. It may be replaced before the first call.
	HTTPClient *http.Client
	baseURL    string
	token      string
}

// NewClient returns a client for address, which is "host:port" or a base URL.
func NewClient(address string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return &Client{HTTPClient: http.DefaultClient, baseURL: strings.TrimSuffix(address, "/") + "/api/v1/"}
}

// NewTLSClient returns a client that uses HTTPS, whatever the scheme of address. token may be empty.
func NewTLSClient(address string, config *tls.Config, token string) *Client {
	if _, remainder, hasScheme := strings.Cut(address, "://"); hasScheme {
		address = remainder
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = config.Clone()
	client := NewClient("https://" + address)
	client.HTTPClient, client.token = &http.Client{Transport: transport}, token
	return client
}

// GetStatus returns the health of the cluster and its members.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return getJSON[Status](ctx, c, "status", nil)
}

// GetStats returns the cluster-wide counters.
func (c *Client) GetStats(ctx context.Context) (*Stats, error) {
	return getJSON[Stats](ctx, c, "stats", nil)
}

// GetConfig returns the cluster-wide settings.
func (c *Client) GetConfig(ctx context.Context) (*Config, error) {
	return getJSON[Config](ctx, c, "config", nil)
}

// ChangeConfig applies change and returns the resulting settings.
func (c *Client) ChangeConfig(ctx context.Context, change ConfigChange) (*Config, error) {
	return decodeBody[Config](c.sendRequest(ctx, http.MethodPatch, "config", nil, change))
}

// ChangeNodes applies action to nodes.
func (c *Client) ChangeNodes(ctx context.Context, action NodeAction, nodes ...model.NodeID) error {
	_, err := decodeBody[NodeList](c.sendRequest(ctx, http.MethodPost, "nodes/"+string(action), nil, NodeList{nodes}))
	return err
}

// ListBuckets returns the retained buckets in ascending order of start.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	list, err := getJSON[BucketList](ctx, c, "buckets", nil)
	if err != nil {
		return nil, err
	}
	return list.Buckets, nil
}

// ListFlows streams the records of bucket that match parameters, without Record.Traces.
func (c *Client) ListFlows(ctx context.Context, bucket time.Time, parameters url.Values) iter.Seq2[*Record, error] {
	return streamLines[Record](ctx, c, formatBucketPath(bucket, "flows"), parameters)
}

// ListRepresentatives streams the records of bucket that match parameters.
func (c *Client) ListRepresentatives(
	ctx context.Context, bucket time.Time, parameters url.Values,
) iter.Seq2[*Record, error] {
	return streamLines[Record](ctx, c, formatBucketPath(bucket, "representatives"), parameters)
}

// GetTrace returns a stored trace as OTLP/JSON.
func (c *Client) GetTrace(ctx context.Context, id model.TraceID, parameters url.Values) ([]byte, error) {
	body, err := c.sendRequest(ctx, http.MethodGet, "traces/"+id.String(), parameters, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// RecoverTrace returns a stored, recoverable or open trace.
func (c *Client) RecoverTrace(ctx context.Context, id model.TraceID, parameters url.Values) (*Spans, error) {
	recovering := url.Values{"recover": {"true"}}
	maps.Copy(recovering, parameters)
	return c.getSpans(ctx, "traces/"+id.String(), recovering)
}

// GetLateSpans returns the recoverable late spans of a trace ID.
func (c *Client) GetLateSpans(ctx context.Context, id model.TraceID, parameters url.Values) (*Spans, error) {
	return c.getSpans(ctx, "traces/"+id.String()+"/late", parameters)
}

func (c *Client) getSpans(ctx context.Context, path string, parameters url.Values) (*Spans, error) {
	response, err := c.fetchResponse(ctx, http.MethodGet, path, parameters, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("the response of %s is incomplete: %w", path, err)
	}
	getTime := func(header string) time.Time {
		value, _ := time.Parse(time.RFC3339, response.Header.Get(header)) // An absent header gives the zero time.
		return value
	}
	return &Spans{
		Data: data, State: TraceState(response.Header.Get(TraceStateHeader)), WindowStart: getTime(WindowStartHeader),
		ArrivalsFrom: getTime(ArrivalsFromHeader), ArrivalsTo: getTime(ArrivalsToHeader),
	}, nil
}

// GetLateReport returns the late spans of the buckets that parameters select.
func (c *Client) GetLateReport(ctx context.Context, parameters url.Values) (*LateReport, error) {
	return getJSON[LateReport](ctx, c, "late", parameters)
}

// GetCardinalityReport returns what creates the most distinct flows in bucket.
func (c *Client) GetCardinalityReport(
	ctx context.Context, bucket time.Time, parameters url.Values,
) (*CardinalityReport, error) {
	return getJSON[CardinalityReport](ctx, c, formatBucketPath(bucket, "cardinality"), parameters)
}

// ResolveFingerprint returns the fingerprint of the only retained flow that starts with prefix, of 8 to 32 hex digits.
func (c *Client) ResolveFingerprint(ctx context.Context, prefix string) (model.Fingerprint, error) {
	history, err := getJSON[FlowHistory](ctx, c, "flows/"+url.PathEscape(prefix), url.Values{"limit": {"1"}})
	if err != nil {
		return model.Fingerprint{}, err
	}
	return history.Fingerprint, nil
}

// GetFlowHistory returns the counts of a flow in each bucket.
func (c *Client) GetFlowHistory(
	ctx context.Context, fingerprint model.Fingerprint, parameters url.Values,
) (*FlowHistory, error) {
	return getJSON[FlowHistory](ctx, c, "flows/"+fingerprint.String(), parameters)
}

// GetDifference compares a flow with the nearest known flow.
func (c *Client) GetDifference(
	ctx context.Context, fingerprint model.Fingerprint, parameters url.Values,
) (*Difference, error) {
	return getJSON[Difference](ctx, c, "flows/"+fingerprint.String()+"/difference", parameters)
}

// GetChanges returns the new and the vanished flows between two ranges of time.
func (c *Client) GetChanges(ctx context.Context, parameters url.Values) (*Changes, error) {
	return getJSON[Changes](ctx, c, "changes", parameters)
}

// ExplainTrace returns what has become of a trace ID.
func (c *Client) ExplainTrace(ctx context.Context, id model.TraceID) (*Explanation, error) {
	return c.ExplainTraceAt(ctx, id, time.Time{})
}

// ExplainTraceAt is ExplainTrace with the parameter time, unless hint is zero.
func (c *Client) ExplainTraceAt(ctx context.Context, id model.TraceID, hint time.Time) (*Explanation, error) {
	parameters := url.Values{}
	if !hint.IsZero() {
		parameters.Set("time", FormatTime(hint))
	}
	return getJSON[Explanation](ctx, c, "traces/"+id.String()+"/explanation", parameters)
}

// ListTraces streams the stored traces of bucket as OTLP/JSON objects. A large trace is several objects.
func (c *Client) ListTraces(
	ctx context.Context, bucket time.Time, parameters url.Values,
) iter.Seq2[*json.RawMessage, error] {
	return streamLines[json.RawMessage](ctx, c, formatBucketPath(bucket, "traces"), parameters)
}

// FormatTime returns t in the form that paths and query parameters use.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func formatBucketPath(bucket time.Time, resource string) string {
	return "buckets/" + FormatTime(bucket) + "/" + resource
}

// streamLines decodes an NDJSON response. It ends with an error if the server aborts the response.
func streamLines[Line any](ctx context.Context, c *Client, path string, parameters url.Values) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		body, err := c.sendRequest(ctx, http.MethodGet, path, parameters, nil)
		if err != nil {
			yield(nil, err)
			return
		}
		defer body.Close()
		for decoder := json.NewDecoder(body); ; {
			line := new(Line)
			if err := decoder.Decode(line); err != nil {
				if !errors.Is(err, io.EOF) {
					yield(nil, fmt.Errorf("the response of %s is incomplete: %w", path, err))
				}
				return
			}
			if !yield(line, nil) {
				return
			}
		}
	}
}

func getJSON[Response any](ctx context.Context, c *Client, path string, parameters url.Values) (*Response, error) {
	return decodeBody[Response](c.sendRequest(ctx, http.MethodGet, path, parameters, nil))
}

func decodeBody[Response any](body io.ReadCloser, err error) (*Response, error) {
	if err != nil {
		return nil, err
	}
	defer body.Close()
	response := new(Response)
	if err := json.NewDecoder(body).Decode(response); err != nil {
		return nil, fmt.Errorf("decode the API response: %w", err)
	}
	return response, nil
}

// sendRequest returns the body of a 200 response. message, unless nil, is sent as JSON.
func (c *Client) sendRequest(
	ctx context.Context, method, path string, parameters url.Values, message any,
) (io.ReadCloser, error) {
	response, err := c.fetchResponse(ctx, method, path, parameters, message)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// fetchResponse is sendRequest for a caller that needs the headers too.
func (c *Client) fetchResponse(
	ctx context.Context, method, path string, parameters url.Values, message any,
) (*http.Response, error) {
	var body bytes.Buffer
	if message != nil {
		if err := json.NewEncoder(&body).Encode(message); err != nil {
			return nil, err
		}
	}
	request, err := c.buildRequest(ctx, method, path, parameters, body.Bytes())
	if err != nil {
		return nil, err
	}
	response, err := c.sendUntilCurrent(request, body.Bytes())
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	failure := &Error{StatusCode: response.StatusCode}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize)) // The body only adds detail to the error.
	if json.Unmarshal(text, failure) != nil || failure.Message == "" {
		failure.Message = fmt.Sprintf("%s %s returned HTTP status %d: %.100q",
			method, request.URL.Redacted(), response.StatusCode, bytes.TrimSpace(text))
	}
	return nil, failure
}

func (c *Client) buildRequest(
	ctx context.Context, method, path string, parameters url.Values, body []byte,
) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = parameters.Encode()
	if len(body) > 0 || method == http.MethodDelete {
		request.Header.Set(BaseVersionHeader, "0")
		request.Header.Set("Content-Type", "application/json")
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	return request, nil
}

// sendUntilCurrent repeats request, whose content is body, while the response names another base version.
func (c *Client) sendUntilCurrent(request *http.Request, body []byte) (*http.Response, error) {
	// Of the concurrent commands for one subject, each round of attempts applies one.
	const maxAttemptCount = 256
	for attemptCount := 1; ; attemptCount++ {
		response, err := c.HTTPClient.Do(request)
		if err != nil || response.StatusCode != http.StatusConflict || attemptCount == maxAttemptCount {
			return response, err
		}
		version := response.Header.Get(BaseVersionHeader)
		if version == "" || version == request.Header.Get(BaseVersionHeader) {
			return response, nil
		}
		// Errors only prevent the reuse of the connection.
		_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodySize)
		_ = response.Body.Close()
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(bytes.NewReader(body))
		request.Header.Set(BaseVersionHeader, version)
	}
}
