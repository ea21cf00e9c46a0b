package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// maxUploaderCount limits the nodes that one attempt asks for an object.
	maxUploaderCount = 3
	// A node that has failed, or was slow, is asked last for avoidanceFactor times as long as that took.
	avoidanceFactor = 3
	// faultPeriodCount is the number of periods for which the status names a fault of a node that is not asked again.
	faultPeriodCount = 3
)

// errRunning stands for uploadResponse.IsRunning.
var errRunning = errors.New("the upload is still running")

// uploaderFault is the last upload of a node, unless that has succeeded. err is errRunning or a storeError.
type uploaderFault struct {
	err error
	// firstStartTime is the start of the first of the consecutive uploads with a fault.
	firstStartTime, avoidedUntil, namedUntil time.Time
	isLasting                                bool
}

// recordUpload takes the result of an upload of period that node has run since startTime.
func (s *Service) recordUpload(node model.NodeID, period model.TimeRange, startTime time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isOfStore := errors.AsType[storeError](err); isOfStore || errors.Is(err, errRunning) {
		end, first := time.Now().Add(avoidanceFactor*time.Since(startTime)), s.uploaderFaults[node].firstStartTime
		first = cmp.Or(first, startTime)
		s.uploaderFaults[node] = uploaderFault{
			err, first, end, end.Add(faultPeriodCount * period.To.Sub(period.From)), isLasting(first, period),
		}
	} else if err == nil && !errors.Is(s.uploaderFaults[node].err, errRunning) {
		delete(s.uploaderFaults, node) // A slow node still finishes small objects.
	}
}

// describeUploaderFault returns state.ArchiveStatus.BypassedFailure. The caller holds s.mutex.
func (s *Service) describeUploaderFault() string {
	for _, node := range slices.Sorted(maps.Keys(s.uploaderFaults)) {
		if fault := s.uploaderFaults[node]; time.Now().After(fault.namedUntil) {
			delete(s.uploaderFaults, node)
		} else if fault.isLasting && !errors.Is(fault.err, errRunning) {
			return fmt.Sprintf("%s: %.500s", node, fault.err)
		}
	}
	return ""
}

// haveOtherNodesFailed reports whether the coordinator has other nodes, and each lacks access or has an uploaderFault.
func (s *Service) haveOtherNodesFailed(archive *state.Archive) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(archive.Nodes) > 1 && !slices.ContainsFunc(archive.Nodes[1:], func(node model.NodeID) bool {
		return s.uploaderFaults[node].err == nil && !slices.Contains(archive.NodesWithoutAccess, node)
	})
}

// listUploaders returns the nodes to ask, in the order of candidates except that those with a fault come last.
func (s *Service) listUploaders(archive *state.Archive, candidates []model.NodeID) []model.NodeID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var preferred, avoided []model.NodeID
	for _, node := range candidates {
		switch {
		case !slices.Contains(archive.Nodes, node):
		case slices.Contains(archive.NodesWithoutAccess, node) || time.Now().Before(s.uploaderFaults[node].avoidedUntil):
			avoided = append(avoided, node)
		default:
			preferred = append(preferred, node)
		}
	}
	return append(preferred, avoided...)[:min(len(preferred)+len(avoided), maxUploaderCount)]
}

// delegateUpload asks one of candidates after the other until target exists. A node whose upload outlasts two calls
// continues it while the next node starts another, because only its own link may be slow.
func (s *Service) delegateUpload(
	ctx context.Context, target object, candidates []model.NodeID,
) (isEmpty bool, _ error) {
	failure := errors.New("no node that can upload it is up")
	nodes := s.listUploaders(s.config.View.GetState().Archive, candidates)
	for ; len(nodes) > 0 && ctx.Err() == nil; nodes = nodes[1:] {
		node, startTime := nodes[0], time.Now()
		isEmpty, err := s.callUploader(ctx, target, node)
		if errors.Is(err, errRunning) {
			isEmpty, err = s.callUploader(ctx, target, node)
		}
		if !isEmpty && ctx.Err() == nil {
			s.recordUpload(node, target.Period, startTime, err)
		}
		if err == nil {
			return isEmpty, nil
		} else if errors.Is(err, errRunning) {
			nodes = append(nodes, node)
		}
		failure = fmt.Errorf("%s: %w", node, err)
	}
	return false, fmt.Errorf("upload %s: %w", target.getName(s.config.View.GetState()), failure)
}

func (s *Service) callUploader(ctx context.Context, target object, node model.NodeID) (isEmpty bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelUnless(ctx, cancel, func(current *state.State) bool { return current.IsLive(node) })
	current, timeout := s.config.View.GetState(), getStallTimeout(target.Period)
	response, err := uploadMethod.CallWithTimeout(ctx, timeout+2*time.Second, s.config.Transport, current.GetPeer(node),
		&target)
	switch {
	case err != nil:
		return false, err
	case response.IsRunning:
		return false, errRunning
	case response.IsStoreFailure:
		return false, storeError{errors.New(response.Failure)}
	case response.Failure != "":
		return false, errors.New(response.Failure)
	case response.IsEmpty || node == s.config.Node:
		return response.IsEmpty, nil
	}
	return false, s.checkVisibility(ctx, current, target)
}

// cancelUnless calls cancel once isNeeded is false for the newest state, or ctx has ended.
func (s *Service) cancelUnless(ctx context.Context, cancel func(), isNeeded func(*state.State) bool) {
	defer cancel()
	for current, changed := s.config.View.WatchState(); isNeeded(current); {
		select {
		case <-changed:
			current, changed = s.config.View.WatchState()
		case <-ctx.Done():
			return
		}
	}
}
