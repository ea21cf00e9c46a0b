package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// ErrRefused matches the error of a request that was answered with 503, and therefore not saved.
var ErrRefused = errors.New("request refused")

// PostTraces sends body, an OTLP protobuf request, to the OTLP/HTTP listener at address with one call of
// sendRequest, and returns its arrival time.
func PostTraces(
	ctx context.Context, sendRequest func(*http.Request) (*http.Response, error), address string, body []byte,
) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/traces", bytes.NewReader(body))
	if err != nil {
		return time.Time{}, err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := sendRequest(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(response.Body) // The status alone decides the outcome.
	switch response.StatusCode {
	case http.StatusOK:
		milliseconds, err := strconv.ParseInt(response.Header.Get("Flowdedup-Arrival-Ms"), 10, 64)
		return time.UnixMilli(milliseconds).UTC(), err
	case http.StatusServiceUnavailable:
		return time.Time{}, fmt.Errorf("%w by %s: %q", ErrRefused, address, message)
	default:
		return time.Time{}, fmt.Errorf("%s returned HTTP status %d: %q", address, response.StatusCode, message)
	}
}
