package security

import (
	"net"
	"net/url"
	"strings"
)

// IsLoopback reports whether address, a host with an optional port, names this machine without a DNS lookup.
func IsLoopback(address string) bool {
	name := strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
	return name == "localhost" || net.ParseIP(name).IsLoopback()
}
