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

// RequireLocalHost protects an unauthenticated loopback listener from DNS rebinding, in which a web page's own
// name resolves to 127.0.0.1. It refuses every request whose Host header is a DNS name other than "localhost".
func RequireLocalHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if name := getHostName(request.Host); name != "" && name != "localhost" && net.ParseIP(name) == nil {
			httperror.Write(writer, http.StatusForbidden,
				"the Host header must be localhost or an IP address, unless the node has --credentials or --insecure")
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func getHostName(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}
