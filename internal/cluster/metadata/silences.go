package metadata

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// A machine that is paused, cut off or without power cannot close its connections when its lease ends. An exporter
// without keepalive then drops spans until its TCP stack gives up, or until the machine answers again.

const (
	// maxSilenceDuration exceeds the time for which Linux retransmits with the default tcp_retries2.
	maxSilenceDuration = 18 * time.Minute
	// The delay between two retransmissions doubles up to maxRetransmissionDelay.
	maxRetransmissionDelay = 2 * time.Minute
	silenceProbeInterval   = 2 * time.Second
	silenceExtensionStep   = time.Minute
)

// Silence is the time in which clients may be connected to a process that has failed.
type Silence struct {
	Times model.TimeRange
	// Address is the peer address of the process, with an IP address once that is known, because a replacement can take
	// its name. It is empty once its machine has answered.
	Address string `cbor:",omitempty"`
}

// silenceList lets a delta distinguish an empty list from an unchanged one.
type silenceList struct{ Items []Silence }

// IsNearSilence reports whether clients may have sent spans to a silent machine or a blocked Collector within a window
// of start. The result is final once the frontier has passed that window, and until Cursor passes the bucket of start.
func (s *State) IsNearSilence(start model.Time) bool {
	services, mayBeAny := s.ListDelayedServices(start)
	return mayBeAny || len(services) > 0
}

func (s *State) isSilenceObsolete(times model.TimeRange) bool {
	return s.Settings.GetBucket(s.GetNearRange(times).To).To <= s.Cursor
}

func (s *State) addSilence(member *Member) {
	times := model.TimeRange{From: s.Time, To: s.Time.Add(maxSilenceDuration)}
	s.Silences = append(slices.Clip(s.Silences), Silence{times, cmp.Or(member.ResolvedAddress, member.Address)})
}

// silenceProbe has the cluster times at which the leader started its probes of one address.
type silenceProbe struct {
	lastStart, lastAnsweredStart model.Time
	// resolved is the first result of resolveAddress that differs from the address.
	resolved string
}

// updateSilences shortens the silences whose machines have answered, if only with a refused connection, extends those
// of paused processes, and probes in the background. The caller must hold l.mutex.
func (l *leader) updateSilences(ctx context.Context, state *State) {
	var silences []Silence
	probes := map[string]*silenceProbe{}
	for _, silence := range state.Silences {
		probe := l.silenceProbes[silence.Address]
		switch times := &silence.Times; {
		case state.isSilenceObsolete(*times):
			continue
		case silence.Address == "" || times.To <= state.Time:
		case probe == nil:
			probes[silence.Address] = new(silenceProbe)
		case probe.lastAnsweredStart < times.From:
			silence.Address = cmp.Or(probe.resolved, silence.Address)
			probes[silence.Address] = probe
			if end := state.Time.Add(maxSilenceDuration); times.To < end && l.controller.isPaused(state, silence.Address) {
				times.To = end.Add(silenceExtensionStep)
			}
		default:
			delay := min(state.Time.Sub(times.From), maxRetransmissionDelay)
			times.To, silence.Address = min(times.To, state.Time.Add(delay)), ""
		}
		silences = append(silences, silence)
	}
	state.Silences, l.silenceProbes = silences, probes
	for address, probe := range probes {
		if start := state.Time; start >= probe.lastStart.Add(silenceProbeInterval) {
			probe.lastStart = start
			go l.probeSilence(ctx, address, probe, start)
		}
	}
}

func (l *leader) probeSilence(ctx context.Context, address string, probe *silenceProbe, start model.Time) {
	resolved := l.resolveAddress(ctx, address)
	_, isSilent := l.identifyAddress(ctx, resolved)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if resolved != address {
		probe.resolved = cmp.Or(probe.resolved, resolved)
	}
	if !isSilent {
		probe.lastAnsweredStart = max(probe.lastAnsweredStart, start)
	}
}

// resolveAddress returns address unchanged unless its name has one IP address, or one of version 4.
func (s *Service) resolveAddress(ctx context.Context, address string) string {
	name, port, err := net.SplitHostPort(address)
	if err != nil || s.config.Host.Resolver == nil {
		return address
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	found, _ := s.config.Host.Resolver.LookupNetIP(ctx, "ip", name)
	if len(found) > 1 {
		found = slices.DeleteFunc(found, func(ip netip.Addr) bool { return !ip.Unmap().Is4() })
	}
	if len(found) != 1 {
		return address
	}
	return net.JoinHostPort(found[0].Unmap().String(), port)
}
