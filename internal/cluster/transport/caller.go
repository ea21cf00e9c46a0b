package transport

import (
	"context"
	"fmt"

	"flowdedup/internal/platform/model"
)

// Caller identifies the data directory of the node that has opened a connection. It is not authenticated.
type Caller struct {
	Node    model.NodeID
	StoreID uint64
}

// identifyMethod is the first frame of a connection. It has no response, except for an error from earlier releases,
// which nobody waits for.
var identifyMethod = Method[Caller, Empty]{Name: "transport.Identify"}

var identifyMethodID = identifyMethod.getID()

type callerKey struct{}

type callerCheck struct {
	self      Caller
	isRemoved func(Caller) bool
}

// EnableCallerCheck makes each new connection name self. It rejects the calls of a caller for which isRemoved returns
// true, unless their Method has IsDiscovery or AllowsRemovedCaller.
func (t *Transport) EnableCallerCheck(self Caller, isRemoved func(Caller) bool) {
	t.callerCheck.Store(&callerCheck{self, isRemoved})
}

func (t *Transport) sendIdentity(ctx context.Context, conn *frameConn) error {
	check := t.callerCheck.Load()
	if check == nil {
		return nil
	}
	return t.sendFrame(ctx, conn, identifyMethod.encodeRequest(&check.self))
}

// attachCaller returns the context for the calls that follow request, which is a frame of identifyMethod.
func attachCaller(ctx context.Context, request *frame) (context.Context, error) {
	caller, err := decodeMessage[Caller](request)
	return context.WithValue(ctx, callerKey{}, caller), err
}

func (t *Transport) checkCaller(ctx context.Context, methodID uint32) error {
	caller, _ := ctx.Value(callerKey{}).(*Caller)
	if check := t.callerCheck.Load(); caller == nil || check == nil || !check.isRemoved(*caller) {
		return nil
	}
	if t.findHandler(methodID).allowsRemovedCaller {
		return nil
	}
	return fmt.Errorf("the caller %q was removed from the cluster", caller.Node)
}
