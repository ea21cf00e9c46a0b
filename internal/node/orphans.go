package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/stream/orphan"
)

const resendRetryDelay = 30 * time.Second

func (n *Node) getOrphans() orphan.Directory {
	return orphan.Directory{Disk: n.Host.Disk, Path: n.getPath("orphans")}
}

func (n *Node) openRecorder() *orphan.Recorder {
	return orphan.OpenRecorder(orphan.RecorderConfig{
		Orphans: n.getOrphans(), HistoryPath: n.getPath("history"), StreamDirectory: n.getPath("streams"),
		RetainDirectory: n.getPath("retained"), Process: n.process, Logger: n.Logger,
	})
}

// startRecorder sets aside the logs of earlier processes that the cluster lacks. It must precede the streams.
func (n *Node) startRecorder() (orphan.Catalog, error) {
	recorder := n.openRecorder()
	if _, err := recorder.CollectLogs(n.metadata.Bootstrap.GetIncarnation(), nil); err != nil {
		return orphan.Catalog{}, fmt.Errorf("collect the logs that the cluster lacks: %w", err)
	}
	n.startComponent("stream history", func(ctx context.Context) error { return recorder.Run(ctx, n.metadata) })
	n.startComponent("retained logs", func(ctx context.Context) error {
		return recorder.ExpireRetainedLogs(ctx, n.metadata)
	})
	return orphan.Catalog{Service: n.metadata, Recorder: recorder}, nil
}

// collectOrphansAtExit reports whether the cluster has stopped this node with cause, and lacks some of its streams.
func (n *Node) collectOrphansAtExit(cause error) (bool, error) {
	var cluster bootstrap.Incarnation
	if n.metadata != nil {
		cluster = n.metadata.Bootstrap.GetExcludingIncarnation()
	} else if removal, isRemoval := errors.AsType[*bootstrap.RemovalError](cause); isRemoval {
		cluster = removal.Cluster
	}
	if cluster.State == nil {
		return false, nil
	}
	var exclusion *bootstrap.Exclusion
	if p := n.pipeline.Load(); p != nil && p.receiver.GetStatus().SpansAccepted > 0 {
		exclusion = n.metadata.Bootstrap.GetExclusion()
	}
	return n.openRecorder().CollectLogs(cluster, exclusion)
}

// resendOrphansAtExit follows the end of all components with cause. It returns cause unless requests remain.
func (n *Node) resendOrphansAtExit(ctx context.Context, cause error) error {
	hasOrphans, err := n.collectOrphansAtExit(cause)
	if err == nil && (hasOrphans || errors.Is(cause, state.ErrRemoved)) {
		err = n.getOrphans().ResendLogs(ctx, n.getPeerNetwork(), n.Logger, nil)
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
	self := &orphan.Member{
		Peer:          transport.Peer{Node: n.ID, Address: n.getAdvertisedAddress(n.Listen.Peer)},
		IncarnationID: n.metadata.Bootstrap.GetIncarnation().ID,
	}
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
