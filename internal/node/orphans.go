package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/stream/orphan"
)

const resendRetryDelay = 30 * time.Second

func (n *Node) getOrphans() orphan.Directory {
	return orphan.Directory{Disk: n.Host.Disk, Path: n.getPath("orphans")}
}

// resendOrphansAtExit follows the end of all components with cause. It returns cause unless requests remain.
func (n *Node) resendOrphansAtExit(ctx context.Context, cause error) error {
	var exclusion *metadata.Exclusion
	if p := n.pipeline.Load(); p != nil && p.receiver.GetStatus().SpansAccepted > 0 {
		exclusion = n.metadata.GetExclusion()
	}
	var err error
	if exclusion != nil {
		err = n.getOrphans().AddLogs(n.getPath("streams"), *exclusion)
	}
	if err == nil && (exclusion != nil || errors.Is(cause, metadata.ErrRemoved)) {
		err = n.getOrphans().ResendLogs(ctx, n.getPeerNetwork(), n.Logger)
	}
	if err != nil {
		// cause would advise the operator to empty the directory.
		return fmt.Errorf("the cluster has continued without this node, and lacks requests that it has acknowledged: "+
			"keep its data directory, and start it again once the cluster accepts spans: %w", err)
	}
	return cause
}

// resendOrphans resends what an earlier process has left, and then waits until ctx ends.
func (n *Node) resendOrphans(ctx context.Context) error {
	self := transport.Peer{Node: n.ID, Address: n.getAdvertisedAddress(n.Listen.Peer)}
	for {
		err := n.getOrphans().ResendLogs(ctx, n.getPeerNetwork(), n.Logger, self)
		if err == nil || ctx.Err() != nil {
			<-ctx.Done()
			return nil
		}
		n.Logger.Error("cannot resend acknowledged requests yet", "error", err)
		if err := host.Sleep(ctx, resendRetryDelay); err != nil {
			return err
		}
	}
}
