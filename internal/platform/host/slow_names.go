package host

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// A resolver waits 5 s for each name server that is down, which exceeds the timeout of a peer's dial.
const (
	backgroundLookupTimeout = time.Minute
	// A name that resolves within fastLookupTime needs no cached addresses.
	fastLookupTime = time.Second
)

// slowNameDialer resolves a name in the background once its lookup has timed out, and dials the latest result.
type slowNameDialer struct {
	dial       func(ctx context.Context, network, address string) (net.Conn, error)
	lookUpHost func(ctx context.Context, name string) ([]string, error)

	lookups singleflight.Group
	// cache maps each slow name to its IP addresses.
	cache sync.Map
}

var systemDialer = slowNameDialer{dial: new(net.Dialer).DialContext, lookUpHost: net.DefaultResolver.LookupHost}

func (d *slowNameDialer) dialAddress(ctx context.Context, address string) (conn net.Conn, err error) {
	name, port, _ := net.SplitHostPort(address) // dial reports an invalid address.
	cached, isCached := d.cache.Load(name)
	if !isCached {
		conn, err = d.dial(ctx, "tcp", address)
		if lookupError, ok := errors.AsType[*net.DNSError](err); ok && lookupError.IsTimeout {
			d.startLookup(name)
		}
		return conn, err
	}
	d.startLookup(name)
	for _, ip := range cached.([]string) {
		if conn, err = d.dial(ctx, "tcp", net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return conn, err
}

func (d *slowNameDialer) startLookup(name string) {
	d.lookups.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), backgroundLookupTimeout)
		defer cancel()
		start := time.Now()
		ips, err := d.lookUpHost(ctx, name)
		if len(ips) > 0 && time.Since(start) >= fastLookupTime {
			d.cache.Store(name, ips)
		} else {
			d.cache.Delete(name)
		}
		return ips, err
	})
}
