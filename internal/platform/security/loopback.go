package security

import (
	"net"
	"net/http"
	"net/url"
	"strings"

	"flowdedup/internal/platform/httperror"
)

// IsLoopback reports whether the host of address is "localhost" or a loopback IP address.
func IsLoopback(address string) bool {
	name := getHostName(address)
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}

// RouteForeignHost protects an unauthenticated loopback listener from DNS rebinding, in which a web page's own name
// resolves to 127.0.0.1. If the Host header is a DNS name other than "localhost", it returns a refusal, and else nil.
func RouteForeignHost(request *http.Request) http.Handler {
	if name := getHostName(request.Host); name == "" || name == "localhost" || net.ParseIP(name) != nil {
		return nil
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httperror.Write(writer, http.StatusForbidden,
			"the Host header must be localhost or an IP address, unless the node has --credentials or --insecure")
	})
}

func getHostName(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}
