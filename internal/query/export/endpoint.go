package export

import (
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// tracesPath is the path that OTLP/HTTP appends to a base URL.
const tracesPath = "/v1/traces"

// ParseEndpoint returns endpoint as a URL with scheme grpc, grpcs, http or https. Its error does not quote endpoint,
// which may have a password.
func ParseEndpoint(endpoint string) (*url.URL, error) {
	target, err := url.Parse(endpoint)
	if err != nil || target.Hostname() == "" || target.User != nil ||
		!slices.Contains([]string{"grpc", "grpcs", "http", "https"}, target.Scheme) {
		return nil, errors.New("the export endpoint is not SCHEME://HOST:PORT with scheme grpc, grpcs, http or https; " +
			"credentials belong in an export header")
	}
	port, err := strconv.ParseUint(target.Port(), 10, 16)
	if hasDefaultPort := target.Port() == "" && !isGRPC(target); !hasDefaultPort && (err != nil || port == 0) {
		return nil, errors.New("the export endpoint is not SCHEME://HOST:PORT with a port from 1 to 65535")
	}
	return target, nil
}

func isGRPC(target *url.URL) bool { return strings.HasPrefix(target.Scheme, "grpc") }

// listTraceURLs returns the URLs at which an HTTP target may take traces. A path other than tracesPath is either that
// of a base URL, as hosted backends publish it, or a vendor's own path for traces.
func listTraceURLs(target *url.URL) []*url.URL {
	extended := *target
	extended.Path, extended.RawPath = strings.TrimRight(target.Path, "/")+tracesPath, ""
	switch {
	case extended.Path == tracesPath:
		return []*url.URL{&extended}
	case strings.HasSuffix(target.Path, tracesPath):
		return []*url.URL{target}
	}
	return []*url.URL{target, &extended}
}
