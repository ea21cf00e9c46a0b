package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
)

// formatURL returns the URL of path at address, which is HOST:PORT or a URL. With c.TLS, the scheme is always https.
func (c *Config) formatURL(address, path string) string {
	scheme, host, hasScheme := strings.Cut(address, "://")
	if !hasScheme {
		scheme, host = "http", address
	}
	if c.TLS != nil {
		scheme = "https"
	}
	return scheme + "://" + strings.TrimSuffix(host, "/") + path
}

// NewHTTPTransport returns a transport that uses c.TLS and c.Dial.
func (c *Config) NewHTTPTransport() *http.Transport {
	transport := &http.Transport{TLSClientConfig: c.TLS, DisableCompression: true}
	if dial := c.Dial; dial != nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial(ctx, address)
		}
	}
	return transport
}

// OpenAPIResponse sends a GET request for path to the API at address, with the credentials of c. It returns the
// body, which the caller must close, or an error unless the status is 200.
func (c *Config) OpenAPIResponse(
	ctx context.Context, transport http.RoundTripper, address, path string,
) (io.ReadCloser, error) {
	return c.SendAPIRequest(ctx, transport, http.MethodGet, address, path, nil)
}

// SendAPIRequest is OpenAPIResponse for any method and body.
func (c *Config) SendAPIRequest(
	ctx context.Context, transport http.RoundTripper, method, address, path string, body []byte,
) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.formatURL(address, path), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if token := cmp.Or(c.APIToken, c.Token); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, readStatusError(response))
	}
	return response.Body, nil
}

// ErrNotFound is the error of a response with the status 404.
var ErrNotFound = errors.New("HTTP status 404")

// readStatusError returns an error with the status code of response and the start of its body.
func readStatusError(response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The body only adds detail to the error.
	if response.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%w: %q", ErrNotFound, message)
	}
	return fmt.Errorf("HTTP status %d: %q", response.StatusCode, message)
}
