package metadata

import (
	"context"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/platform/host"
)

// The kernel of a paused process keeps the clients' connections open for any time. A plain TCP connection shows that,
// because its keepalive probes are answered. It must be opened before other nodes have filled the listen backlog, so
// every metadata replica has its own, and reports it in its heartbeats: the leader may have restarted since then.

const (
	// kernelDialDelay precedes each attempt to connect. A process that has only restarted answers within it.
	kernelDialDelay = 5 * time.Second
	// minPauseDuration exceeds the 150 s in which the default keepalive of net.Dialer ends a connection.
	minPauseDuration = 3 * time.Minute
)

// kernelConnections has an entry for the address of each silence that has not ended.
type kernelConnections struct {
	// cancels belongs to followLeader.
	cancels map[string]context.CancelFunc
	// openTimes maps an address to the time.Time since which its connection has been open.
	openTimes sync.Map
}

// listPausedAddresses returns the addresses whose kernels have kept a connection open that no process has served.
func (k *kernelConnections) listPausedAddresses() (addresses []string) {
	for key, value := range k.openTimes.Range {
		address, _ := key.(string)
		if openedAt, _ := value.(time.Time); time.Since(openedAt) >= minPauseDuration {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// isPaused reports whether the last heartbeat of a live member has address in its PausedAddresses.
func (c *controller) isPaused(state *State, address string) bool {
	for id, node := range c.nodes {
		if slices.Contains(node.pausedAddresses, address) && state.IsLive(id) {
			return true
		}
	}
	return false
}

// updateKernelConnections opens and closes the connections for the silences of state.
func (s *Service) updateKernelConnections(ctx context.Context, state *State) {
	previous := s.kernels.cancels
	if len(previous)+len(state.Silences) == 0 {
		return
	}
	cancels := map[string]context.CancelFunc{}
	mayLead := slices.Contains(state.MetadataGroup.listNodes(), s.config.Self.Process.Node)
	for _, silence := range state.Silences {
		address := silence.Address
		if !mayLead || address == "" || silence.Times.To <= state.Time || cancels[address] != nil {
			continue
		}
		if cancels[address] = previous[address]; cancels[address] == nil {
			lifetime, cancel := context.WithCancel(ctx)
			cancels[address] = cancel
			go func() {
				for host.Sleep(lifetime, kernelDialDelay) == nil {
					s.holdKernelConnection(lifetime, address)
				}
			}()
		}
	}
	for address, cancel := range previous {
		if cancels[address] == nil {
			cancel()
		}
	}
	s.kernels.cancels = cancels
}

// holdKernelConnection returns when ctx ends, or the connection fails or delivers data.
func (s *Service) holdKernelConnection(ctx context.Context, address string) {
	dialContext, cancel := context.WithTimeout(ctx, kernelDialDelay)
	defer cancel()
	connection, err := s.config.Host.Network.Dial(dialContext, address)
	if err != nil {
		return
	}
	closeConnection := func() { _ = connection.Close() } // Nothing was written.
	defer closeConnection()
	defer context.AfterFunc(ctx, closeConnection)()
	s.kernels.openTimes.Store(address, time.Now())
	defer s.kernels.openTimes.Delete(address)
	_, _ = connection.Read(make([]byte, 1)) // Any result shows that no process is paused there.
}
