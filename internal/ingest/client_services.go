package ingest

import (
	"maps"
	"net"
	"slices"
	"sync"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/otlp/summary"
)

const (
	// Beyond maxExactNameCount services of a serviceSet, further ones are represented by their patterns.
	maxExactNameCount = metadata.MaxQueuedServices * 3 / 4
	// maxClientServiceCount bounds the sum of the sizes of the sets in clientServices.
	maxClientServiceCount = 32 << 10
)

// serviceSet has up to metadata.MaxQueuedServices+1 results of quota.NormalizeName or quota.GetNamePattern.
type serviceSet map[string]bool

// addServices returns the number of names that batch has added.
func (s serviceSet) addServices(batch *summary.Batch) int {
	previousCount := len(s)
	for _, service := range batch.Services {
		if len(s) <= metadata.MaxQueuedServices && !s[service.Name] {
			name := quota.NormalizeName(service.Name)
			if len(s) >= maxExactNameCount {
				name = quota.GetNamePattern(name)
			}
			s[name] = true
		}
	}
	return len(s) - previousCount
}

// clientKey is equal for the connections on which a proxy carries one kind of client.
type clientKey struct {
	host string
	kind metadata.ClientKind
}

func newClientKey(address string, kind metadata.ClientKind) clientKey {
	host, _, _ := net.SplitHostPort(address) // Addresses without a port share the empty host.
	return clientKey{host, kind}
}

// clientServices has the services of all connections with one clientKey, because a proxy spreads the requests of a
// client over its connections. The zero value is empty.
type clientServices struct {
	mutex     sync.Mutex
	sets      map[clientKey]serviceSet
	nameCount int
}

func (c *clientServices) addServices(key clientKey, batch *summary.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets == nil || c.nameCount > maxClientServiceCount {
		c.sets, c.nameCount = map[clientKey]serviceSet{}, 0
	}
	if c.sets[key] == nil {
		c.sets[key] = serviceSet{}
	}
	c.nameCount += c.sets[key].addServices(batch)
}

func (c *clientServices) listServices(key clientKey) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.sets[key]))
}
