package grpcserver

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// TCP can deliver a request long after its client has cancelled it: after a pause of this process, or after a network
// partition. grpc-timeout does not reveal that, because it is relative to an unknown send time, and the client's
// RST_STREAM or FIN is queued behind the request.
//
// A round trip bounds the send time. Once the client has acknowledged a PING, it has reset every stream that it had
// cancelled when the PING was sent. So a complete request is handled only while the last acknowledged PING is younger
// than the request's timeout, and otherwise waits for another one (journal/abandoned-requests.md).

// maxConfirmationAge replaces a request's timeout if that is longer or absent. It is the default of OTLP exporters.
const maxConfirmationAge = 10 * time.Second

// livenessPayload identifies the server's PING frames, of which at most one is outstanding.
const livenessPayload = "liveness"

// livenessProbe tracks the round trips of one connection. The first one is the server's initial SETTINGS frame.
type livenessProbe struct {
	// sentAt is a lower bound on the send time of the outstanding probe, or zero.
	sentAt time.Time
	// confirmedAt is the send time of the last acknowledged probe, or zero.
	confirmedAt time.Time
	// followsGoAway is true if the outstanding probe was sent after announceGoAway.
	followsGoAway bool
}

// isConfirmedWithin reports whether the client has acknowledged a probe that is younger than maxAge.
func (p *livenessProbe) isConfirmedWithin(maxAge time.Duration) bool {
	return time.Since(p.confirmedAt) < maxAge
}

// prepareProbe queues a PING for the next write, unless a probe is outstanding.
func (c *connection) prepareProbe() {
	if c.probe.sentAt.IsZero() {
		c.probe.sentAt, c.probe.followsGoAway = time.Now(), c.expiresAt.IsZero()
		c.writer.queueDeferredPing(livenessPayload)
	}
}

// sendProbe is prepareProbe for a round trip that something waits for.
func (c *connection) sendProbe() {
	c.prepareProbe()
	c.writer.endDeferral()
}

// renewConfirmation follows the headers of request. An early probe saves the requests of a busy connection from waiting
// for one, and shares the write of a response.
func (c *connection) renewConfirmation(request *request) {
	switch age := request.startedAt.Sub(c.probe.confirmedAt); {
	case age >= request.getMaxConfirmationAge():
		c.sendProbe()
	case age >= request.getMaxConfirmationAge()/2:
		c.prepareProbe()
	}
}

// announceGoAway starts the graceful shutdown of RFC 9113, section 6.8. It refuses no stream: the final GOAWAY follows
// a round trip, after which the client starts none.
func (c *connection) announceGoAway() {
	c.expiresAt = time.Time{}
	c.writer.queueFrame(func(f *http2.Framer) error { return f.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil) })
	c.sendProbe()
}

// losesCallsOnGoAway reports whether frame is from grpc-js. A GOAWAY fails the calls whose headers Node.js has not sent
// yet, and grpc-js repeats only those of up to 1 MiB. The server cannot see whether there are any.
func losesCallsOnGoAway(frame *http2.MetaHeadersFrame) bool {
	return slices.ContainsFunc(frame.RegularFields(), func(field hpack.HeaderField) bool {
		return field.Name == "user-agent" && strings.Contains(field.Value, "grpc-node-js/")
	})
}

// confirmProbe handles the acknowledgement of the outstanding probe.
func (c *connection) confirmProbe() {
	if c.probe.sentAt.IsZero() {
		return
	}
	followsGoAway := c.probe.followsGoAway
	if c.probe = (livenessProbe{confirmedAt: c.probe.sentAt}); followsGoAway {
		c.writer.drainStreams(c.config.IdleTimeout)
	} else if c.expiresAt.IsZero() {
		c.sendProbe()
	}
	for index := 0; index < len(c.requests); {
		if request := c.requests[index]; !request.isComplete || !c.dispatchIfConfirmed(request) {
			index++
		}
	}
}

// dispatchIfConfirmed reports whether it dispatched the complete request, which needs admission and a probe.
func (c *connection) dispatchIfConfirmed(request *request) bool {
	if request.call.IsWaiting() {
		return false
	}
	// An expired request needs no confirmation, because its call fails.
	if !c.probe.isConfirmedWithin(request.getMaxConfirmationAge()) && !request.hasExpired() {
		c.sendProbe()
		return false
	}
	c.dispatchRequest(request)
	return true
}

func (r *request) getMaxConfirmationAge() time.Duration {
	if r.timeout == 0 {
		return maxConfirmationAge
	}
	return min(r.timeout, maxConfirmationAge)
}

func (r *request) hasExpired() bool { return r.timeout > 0 && time.Since(r.startedAt) >= r.timeout }

// IsAbandoned implements Caller.
func (r *request) IsAbandoned() bool {
	return r.hasExpired() || !r.connection.writer.isStreamOpen(r.streamID)
}

// parseTimeout returns the value of a grpc-timeout header, which is at least 1 ns, or 0 if text is invalid.
func parseTimeout(text string) time.Duration {
	const maxDigitCount, maxTimeout = 8, 24 * time.Hour
	if len(text) < 2 || len(text) > maxDigitCount+1 {
		return 0
	}
	var unit time.Duration
	switch text[len(text)-1] {
	case 'H':
		unit = time.Hour
	case 'M':
		unit = time.Minute
	case 'S':
		unit = time.Second
	case 'm':
		unit = time.Millisecond
	case 'u':
		unit = time.Microsecond
	case 'n':
		unit = time.Nanosecond
	}
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0
	}
	return max(time.Duration(min(count, uint64(maxTimeout/unit)))*unit, time.Nanosecond)
}
