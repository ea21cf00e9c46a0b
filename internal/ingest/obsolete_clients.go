package ingest

import (
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxObsoleteClients = 8
	// obsoleteClientExpiry is the time after its last request for which a client is listed.
	obsoleteClientExpiry = time.Minute
)

// obsoleteClients has the hosts that send the header flowdedup-on-limit. It has no effect any more, and identifies a
// Collector configuration whose one queue a limited service blocks.
type obsoleteClients struct {
	mutex            sync.Mutex
	lastRequestTimes map[string]time.Time
}

// addClient takes "host:port".
func (c *obsoleteClients) addClient(address string) {
	host, _, _ := net.SplitHostPort(address) // Every listener has ports.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastRequestTimes == nil {
		c.lastRequestTimes = map[string]time.Time{}
	}
	_, isListed := c.lastRequestTimes[host]
	if isListed || len(c.lastRequestTimes) < maxObsoleteClients {
		c.lastRequestTimes[host] = time.Now()
	}
}

// ListObsoleteClients returns some of the hosts that have recently sent the header flowdedup-on-limit, in ascending
// order.
func (r *Receiver) ListObsoleteClients() []string {
	clients := &r.obsoleteClients
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	maps.DeleteFunc(clients.lastRequestTimes, func(_ string, lastRequestTime time.Time) bool {
		return time.Since(lastRequestTime) > obsoleteClientExpiry
	})
	return slices.Sorted(maps.Keys(clients.lastRequestTimes))
}
