package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
)

// notLeaderError is ErrNotLeader with the address of the presumed leader, which may be empty.
type notLeaderError struct{ leaderAddress string }

func (notLeaderError) Error() string { return ErrNotLeader.Error() }

func (notLeaderError) Unwrap() error { return ErrNotLeader }

// Redirect must be embedded in the response of every method that only a group's leader serves.
type Redirect struct {
	IsRedirect    bool   `cbor:",omitempty" json:"-"`
	LeaderAddress string `cbor:",omitempty" json:"-"`
}

func (r *Redirect) getRedirect() *Redirect { return r }

// LeaderResponse is satisfied by a pointer to a struct that embeds Redirect.
type LeaderResponse[Response any] interface {
	*Response
	getRedirect() *Redirect
}

// HandleOnLeader registers handle for method. If handle returns an error that wraps ErrNotLeader,
// CallLeader is redirected to the leader.
func HandleOnLeader[Request, Response any, Pointer LeaderResponse[Response]](
	t *transport.Transport, method transport.Method[Request, Response],
	handle func(context.Context, *Request) (*Response, error),
) {
	method.Handle(t, func(ctx context.Context, request *Request) (*Response, error) {
		response, err := handle(ctx, request)
		if !errors.Is(err, ErrNotLeader) {
			return response, err
		}
		hint, _ := errors.AsType[notLeaderError](err)
		response = new(Response)
		*Pointer(response).getRedirect() = Redirect{IsRedirect: true, LeaderAddress: hint.leaderAddress}
		return response, nil
	})
}

// Client finds and remembers the leader of one group. It is safe for concurrent use.
type Client struct {
	// GetMaxJitter, if set before the first call, bounds a random delay of all calls after an attempt
	// that yields no leader's address.
	GetMaxJitter func() time.Duration

	transport     *transport.Transport
	listAddresses func() []string

	mutex         sync.Mutex
	leaderAddress string
	nextIndex     int
	resumeTime    time.Time
	isRedirecting map[string]bool
}

// NewClient returns a client for the group whose replicas are among listAddresses(), the most
// probable leader first.
func NewClient(t *transport.Transport, listAddresses func() []string) *Client {
	return &Client{transport: t, listAddresses: listAddresses, isRedirecting: map[string]bool{}}
}

// CallLeader calls method on the group's leader. It follows redirects and retries after every
// error, including the handler's, until ctx ends, so the request must be idempotent and a rejection
// belongs in Response. Each attempt is limited to attemptTimeout.
func CallLeader[Request, Response any, Pointer LeaderResponse[Response]](
	ctx context.Context, client *Client, method transport.Method[Request, Response],
	request *Request, attemptTimeout time.Duration,
) (*Response, error) {
	lastError := errors.New("no replica address is known")
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if address := client.selectAddress(); address != "" {
			startTime := time.Now()
			peer := transport.Peer{Address: address} // Whichever node leads the group may answer.
			response, err := method.CallWithTimeout(ctx, attemptTimeout, client.transport, peer, request)
			hint := ""
			lastError = err
			if err == nil {
				redirect := Pointer(response).getRedirect()
				if !redirect.IsRedirect {
					client.setRedirecting(address, false)
					return response, nil
				}
				hint, lastError = redirect.LeaderAddress, fmt.Errorf("%s is not the leader", address)
			}
			// An attempt that ctx has cut short says nothing about address.
			if ctx.Err() == nil || time.Since(startTime) > attemptTimeout*3/4 {
				client.setRedirecting(address, err == nil)
				client.replaceAddress(address, hint)
			}
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return nil, fmt.Errorf("%s reached no leader: %w (last attempt: %w)", method.Name, err, lastError)
		}
	}
}

// IsRedirecting reports whether the last attempt at address ended with a redirect.
func (c *Client) IsRedirecting(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRedirecting[address]
}

func (c *Client) setRedirecting(address string, isRedirecting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRedirecting {
		c.isRedirecting[address] = true
	} else {
		delete(c.isRedirecting, address)
	}
}

// selectAddress returns "" if no replica may be called now.
func (c *Client) selectAddress() string {
	c.mutex.Lock()
	address, isDelayed := c.leaderAddress, time.Until(c.resumeTime) > 0
	c.mutex.Unlock()
	if address != "" || isDelayed {
		return address
	}
	addresses := c.listAddresses()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leaderAddress == "" && len(addresses) > 0 {
		c.leaderAddress = addresses[c.nextIndex%len(addresses)]
		c.nextIndex++
	}
	return c.leaderAddress
}

// replaceAddress forgets failed, unless a concurrent call has already selected another address.
func (c *Client) replaceAddress(failed, hint string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leaderAddress == failed {
		c.leaderAddress = hint
		if hint == "" && c.GetMaxJitter != nil {
			c.resumeTime = time.Now().Add(rand.N(1 + c.GetMaxJitter()))
		}
	}
}
