// Package audit records which client has changed the cluster, and which has read spans.
//
// A filter can contain personal data, so no line has the value of a query parameter or the field "where" of a change.
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// anonymousClient is the name of every client of a node without credentials.
	anonymousClient = "anonymous"
	// maxBodySize is the size of the largest request that a route accepts.
	maxBodySize = 64 << 10
	// erasurePreviewRoute is a read whose filter is in its body.
	erasurePreviewRoute = "POST /api/v1/erasures/preview"
)

// spanlessRoutes lists the reads that return no part of a span but the name of its service. Every other read is
// recorded, so a new route cannot be missed.
var spanlessRoutes = []string{
	"GET /api/v1/openapi.yaml", "GET /api/v1/status", "GET /api/v1/config", "GET /api/v1/stats", "GET /api/v1/buckets",
	"GET /api/v1/services", "GET /api/v1/keep/rules", "GET /api/v1/erasures", "GET /tempo/api/echo",
	// Scrapes would outnumber all other lines.
	"GET /metrics/traffic", "GET /metrics/changes",
}

// Log writes the changes to Logger, and the changes and the reads of spans to File. It is safe for concurrent use.
type Log struct {
	Node   model.NodeID
	Logger *slog.Logger
	// File may be nil. It gets each line in one call, possibly concurrently.
	File io.Writer
	// GetClientName may be nil.
	GetClientName func(*http.Request) string
}

// line is one line of File.
type line struct {
	Time    time.Time    `json:"time"`
	Node    model.NodeID `json:"node"`
	Event   string       `json:"event"`
	Client  string       `json:"client"`
	Address string       `json:"address"`
	Method  string       `json:"method"`
	Path    string       `json:"path"`
	// Parameters has the names of the query parameters.
	Parameters []string `json:"parameters,omitempty"`
	// Change and Status are set only for a change.
	Change json.RawMessage `json:"change,omitempty"`
	Status int             `json:"status,omitempty"`
}

// RecordRequest precedes the handling of request, which must not be served after an error. recordStatus follows it.
func (l *Log) RecordRequest(request *http.Request) (recordStatus func(statusCode int), _ error) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead && request.Pattern != erasurePreviewRoute {
		var body bytes.Buffer
		request.Body = io.NopCloser(io.TeeReader(io.LimitReader(request.Body, maxBodySize+1), &body))
		return func(statusCode int) { l.recordChange(request, body.Bytes(), statusCode) }, nil
	}
	if l.File == nil || slices.Contains(spanlessRoutes, request.Pattern) {
		return func(int) {}, nil
	}
	return func(int) {}, l.writeLine(l.describeRequest("read", request))
}

func (l *Log) recordChange(request *http.Request, body []byte, statusCode int) {
	// These answers only give the client a base version for its next attempt.
	if statusCode == http.StatusConflict || statusCode == http.StatusPreconditionRequired {
		return
	}
	change := l.describeRequest("change", request)
	change.Status = statusCode
	// A rejected body can have any fields.
	if statusCode < http.StatusBadRequest || statusCode >= http.StatusInternalServerError {
		change.Change = removeFilter(body)
	}
	l.Logger.Info("change request", "client", change.Client, "address", change.Address, "method", change.Method,
		"path", change.Path, "change", string(change.Change), "status", statusCode)
	if l.File == nil {
		return
	}
	if err := l.writeLine(change); err != nil {
		l.Logger.Error("a change is not in the audit log", "error", err)
	}
}

// removeFilter returns the first JSON object of body without its field "where", or nil if there is no object.
func removeFilter(body []byte) json.RawMessage {
	var fields map[string]json.RawMessage
	if json.NewDecoder(bytes.NewReader(body)).Decode(&fields) != nil {
		return nil
	}
	// The routes match the names of fields in any letter case.
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return strings.EqualFold(name, "where") })
	encoded, _ := json.Marshal(fields) // The values are valid JSON.
	return encoded
}

func (l *Log) describeRequest(event string, request *http.Request) *line {
	var client string
	if l.GetClientName != nil {
		client = l.GetClientName(request)
	}
	return &line{
		Time: time.Now().UTC(), Node: l.Node, Event: event, Client: cmp.Or(client, anonymousClient),
		Address: request.RemoteAddr, Method: request.Method, Path: request.URL.Path,
		Parameters: slices.Sorted(maps.Keys(request.URL.Query())),
	}
}

func (l *Log) writeLine(content *line) error {
	if err := json.NewEncoder(l.File).Encode(content); err != nil {
		return fmt.Errorf("write to the audit log: %w", err)
	}
	return nil
}
