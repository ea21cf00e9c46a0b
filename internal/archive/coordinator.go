package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	passInterval = time.Second
	// An upload may take a period, in which the next one becomes due, and uploadMargin.
	uploadMargin = 10 * time.Second
)

var uploadMethod = transport.Method[object, uploadResponse]{
	Name: "archive.Upload", Lane: transport.BulkLane, IsCancellable: true, ExtraHoldTime: time.Minute + uploadMargin,
}

type uploadResponse struct {
	// IsEmpty is true for a stream without records in the period, which gets no object.
	IsEmpty bool `cbor:",omitempty"`
	// Failure is an error of the upload, as opposed to one of the call.
	Failure string `cbor:",omitempty"`
	// IsStoreFailure is true if Failure comes from the node's access to the store, and not from its logs or checkpoints.
	IsStoreFailure bool `cbor:",omitempty"`
}

// storeError is an error for which uploadResponse.IsStoreFailure is true.
type storeError struct{ error }

// Run monitors this node's access to the archive. While the node is the first of state.Archive.Nodes, it also
// coordinates the uploads and deletes expired objects. None of these waits for another.
func (s *Service) Run(ctx context.Context) error {
	hasURL := func(current *state.State) bool { return s.CheckURL(current) == nil }
	var loops sync.WaitGroup
	loops.Go(func() { s.runPasses(ctx, s.isCoordinator, s.uploadPendingPeriods, &s.status.Failure) })
	loops.Go(func() { s.runPasses(ctx, s.isCoordinator, s.deleteExpiredObjects, &s.status.DeletionFailure) })
	loops.Go(func() { s.runPasses(ctx, hasURL, s.updateAccess, &s.status.AccessFailure) })
	loops.Go(func() { s.runPasses(ctx, hasURL, s.retryUnreadableObjects, new(string)) })
	loops.Wait()
	return nil
}

// runPasses repeats runPass while isDue is true, and keeps its error in failure.
func (s *Service) runPasses(
	ctx context.Context, isDue func(*state.State) bool, runPass func(context.Context, *state.State) error, failure *string,
) {
	for host.Sleep(ctx, passInterval) == nil {
		var err error
		if current := s.config.View.GetState(); isDue(current) {
			err = runPass(ctx, current)
		}
		if ctx.Err() == nil {
			s.setFailure(failure, err)
		}
	}
}

// isCoordinator is false after a restore until the incarnation has its own state.Archive.WriterID.
func (s *Service) isCoordinator(current *state.State) bool {
	return s.CheckURL(current) == nil && slices.Index(current.Archive.Nodes, s.config.Node) == 0 &&
		(current.Archive.IncarnationID == s.status.IncarnationID || !current.AllowsFormat(model.FormatVersion7))
}

// setFailure sets failure, a field of s.status, to the text of err, which may be nil.
func (s *Service) setFailure(failure *string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && *failure == "" {
		s.config.Logger.Warn("cannot use the archive", "error", err)
	}
	*failure = ""
	if err != nil {
		*failure = fmt.Sprintf("%.500s", err)
	}
}

// deleteExpiredObjects spares the last expired period, which a running read may have chosen.
func (s *Service) deleteExpiredObjects(ctx context.Context, current *state.State) error {
	spared := current.GetArchivePeriod(current.Archive.From - 1)
	if s.status.DeletedBefore >= spared.From {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getUploadTimeout(object{Period: spared}))
	defer cancel()
	err := s.config.Objects.DeleteBefore(ctx, getDirectory(current), formatTime(spared.From))
	if err != nil && (!errors.Is(err, host.ErrMissingDirectory) || len(listProbePeriods(current)) > 0) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.DeletedBefore = spared.From
	return nil
}

// uploadPendingPeriods tries each final period once. The oldest is the most urgent, but alternates with the newest,
// because a store that is too slow for all periods would otherwise get only those that are given up during the upload.
func (s *Service) uploadPendingPeriods(ctx context.Context, current *state.State) (failure error) {
	finalTo := current.Settings.GetCheckpointInterval(current.Reported).From
	pending := model.TimeRange{To: current.GetArchivePeriod(finalTo).From}
	for takesOldest := true; ctx.Err() == nil && s.isCoordinator(current); current = s.config.View.GetState() {
		pending.From = max(pending.From, current.Archive.Cursor)
		if pending.From >= pending.To {
			break
		}
		period := current.GetArchivePeriod(pending.From)
		if takesOldest {
			pending.From = period.To
		} else {
			period = current.GetArchivePeriod(pending.To - 1)
			pending.To = period.From
		}
		if s.status.WriterID == current.Archive.WriterID && slices.ContainsFunc(s.status.Uploaded, period.Overlaps) {
			continue
		}
		takesOldest = !takesOldest
		isInherited, err := s.canInheritPeriod(ctx, current, period)
		if err == nil && !isInherited {
			err = s.uploadPeriod(ctx, current, period)
		}
		if err == nil {
			s.addUploadedPeriod(current.Archive, period, isInherited)
		} else if ctx.Err() == nil {
			failure = err
			s.setFailure(&s.status.Failure, err)
		}
	}
	return failure
}

func (s *Service) addUploadedPeriod(archive *state.Archive, period model.TimeRange, isInherited bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.status.WriterID != archive.WriterID {
		s.status.WriterID, s.status.Uploaded, s.status.Inherited = archive.WriterID, nil, nil
	}
	isPassed := func(uploaded model.TimeRange) bool { return uploaded.To <= archive.Cursor }
	s.status.Uploaded = slices.DeleteFunc(model.AddRange(s.status.Uploaded, period), isPassed)
	if isInherited {
		s.status.Inherited = slices.DeleteFunc(model.AddRange(s.status.Inherited, period), isPassed)
	}
}

func countGroups(current *state.State) int {
	return (current.Settings.PartitionCount + groupSize - 1) / groupSize
}

// canInheritPeriod reports whether period is between a backup and its restore, and the backup's incarnation has uploaded
// it. Its traces then stay readable.
func (s *Service) canInheritPeriod(ctx context.Context, current *state.State, period model.TimeRange) (bool, error) {
	first, last := getEpochs(current, period)
	if current.Archive.WriterID == 0 || len(stream.ListStreams(current, first, last)) > 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, getUploadTimeout(object{Period: period}))
	defer cancel()
	for group := range countGroups(current) {
		index := object{Period: period, Group: group, WriterID: current.Archive.PreviousWriterID}
		if _, err := s.readRange(ctx, index.getName(current), 0, 1); errors.Is(err, fs.ErrNotExist) {
			return false, checkMount(current, err)
		} else if err != nil && !isDamage(err) {
			return false, err
		}
	}
	return true, nil
}

// uploadPeriod uploads the logs before the indexes, so that an index implies the logs of its period.
func (s *Service) uploadPeriod(ctx context.Context, current *state.State, period model.TimeRange) error {
	var uploads errgroup.Group
	var bypassed atomic.Pointer[error]
	base := newObject(current, period)
	first, last := getEpochs(current, period)
	for _, source := range stream.ListStreams(current, first, last) {
		var holders []model.NodeID
		for _, held := range source.Copies {
			holders = append(holders, held.Node)
		}
		uploads.Go(func() error { return s.delegateUpload(ctx, base.selectStream(source.ID), holders, &bypassed) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	periodNumber := int(period.From / (period.To - period.From))
	for group := range countGroups(current) {
		nodes, first := current.Archive.Nodes, periodNumber+group
		if group == 0 && len(nodes) > 1 {
			nodes = nodes[1:] // Only another node's object shows that this node's directory is the shared one.
		}
		builders := []model.NodeID{nodes[first%len(nodes)], nodes[(first+1)%len(nodes)]}
		uploads.Go(func() error { return s.delegateUpload(ctx, base.selectGroup(group), builders, &bypassed) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	s.setFailure(&s.status.BypassedFailure, *cmp.Or(bypassed.Load(), new(error)))
	return nil
}

func getEpochs(current *state.State, period model.TimeRange) (first, last model.Epoch) {
	return current.Settings.GetEpoch(period.From), current.Settings.GetEpoch(period.To - 1)
}

// delegateUpload asks one of nodes after the other until target exists. It stores each storeError in bypassed.
func (s *Service) delegateUpload(
	ctx context.Context, target object, nodes []model.NodeID, bypassed *atomic.Pointer[error],
) error {
	failure := errors.New("no node that can upload it is up")
	for _, node := range nodes {
		if !slices.Contains(s.config.View.GetState().Archive.Nodes, node) {
			continue
		}
		err := s.callUploader(ctx, target, node)
		if err == nil {
			return nil
		}
		failure = fmt.Errorf("%s: %w", node, err)
		if _, isOfStore := errors.AsType[storeError](err); isOfStore {
			bypassed.Store(new(failure))
		}
	}
	return fmt.Errorf("upload %s: %w", target.getName(s.config.View.GetState()), failure)
}

func (s *Service) callUploader(ctx context.Context, target object, node model.NodeID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelWhenDown(ctx, cancel, node)
	current := s.config.View.GetState()
	response, err := uploadMethod.CallWithTimeout(ctx, getUploadTimeout(target)+time.Second, s.config.Transport,
		current.GetPeer(node), &target)
	switch {
	case err != nil:
		return err
	case response.IsStoreFailure:
		return storeError{errors.New(response.Failure)}
	case response.Failure != "":
		return errors.New(response.Failure)
	case response.IsEmpty || node == s.config.Node:
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, getUploadTimeout(target))
	defer cancel()
	if _, err := s.readRange(ctx, target.getName(current), 0, 1); errors.Is(err, fs.ErrNotExist) {
		const format = "%s does not see the object, so the nodes do not share %s"
		return storeError{fmt.Errorf(format, s.config.Node, current.Archive.URL)}
	} else if err != nil && ctx.Err() != nil {
		return fmt.Errorf("check that %s sees the object: %w", s.config.Node, err)
	}
	return nil
}

func (s *Service) cancelWhenDown(ctx context.Context, cancel func(), node model.NodeID) {
	defer cancel()
	for current, changed := s.config.View.WatchState(); current.IsLive(node); {
		select {
		case <-changed:
			current, changed = s.config.View.WatchState()
		case <-ctx.Done():
			return
		}
	}
}

func getUploadTimeout(target object) time.Duration {
	return target.Period.To.Sub(target.Period.From) + uploadMargin
}

func (s *Service) handleUpload(ctx context.Context, target *object) (*uploadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, getUploadTimeout(*target))
	defer cancel()
	isEmpty, err := s.uploadObject(ctx, *target)
	if err != nil {
		_, isOfStore := errors.AsType[storeError](err)
		return &uploadResponse{Failure: err.Error(), IsStoreFailure: isOfStore}, nil
	}
	return &uploadResponse{IsEmpty: isEmpty}, nil
}

// uploadObject writes target unless it can be read.
func (s *Service) uploadObject(ctx context.Context, target object) (isEmpty bool, err error) {
	current := s.config.View.GetState()
	if err := s.CheckURL(current); err != nil {
		return false, err
	}
	var extents []state.Extent
	if target.Stream != 0 {
		first, last := getEpochs(current, target.Period)
		if extents, err = s.config.Streams.ListFinalExtents(target.Stream, first, last); len(extents) == 0 {
			return true, err
		}
	}
	if err := s.uploadSlots.Acquire(ctx, 1); err != nil {
		return false, fmt.Errorf("wait for earlier uploads: %w", err)
	}
	defer s.uploadSlots.Release(1)
	if _, err = s.config.Objects.ReadRange(ctx, target.getName(current), 0, 1); err == nil {
		return false, nil
	} else if err = cmp.Or(checkMount(current, err), ctx.Err()); err != nil {
		return false, storeError{err}
	}
	if target.Stream != 0 {
		return false, s.uploadLogs(ctx, current, target, extents)
	}
	return false, s.uploadIndex(ctx, current, target)
}

// putObject writes table, and then the rest of the size bytes through writeSections.
func (s *Service) putObject(
	ctx context.Context, name string, size int64, table []byte, writeSections func(io.Writer) error,
) error {
	err := s.config.Objects.PutObject(ctx, name, size, func(output io.Writer) error {
		if _, err := output.Write(table); err != nil {
			return err
		}
		return writeSections(output)
	})
	if err != nil {
		return storeError{err}
	}
	s.uploadedBytes.Add(float64(size))
	s.uploadedCount.Inc()
	return nil
}
