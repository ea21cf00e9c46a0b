package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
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
	// visibilityTimeout limits the check that the coordinator sees another node's object.
	visibilityTimeout = time.Second
)

var uploadMethod = transport.Method[object, uploadResponse]{
	Name: "archive.Upload", Lane: transport.BulkLane, IsCancellable: true, ExtraHoldTime: time.Minute + uploadMargin,
}

type uploadResponse struct {
	// IsEmpty is true for a stream without records in the period, which gets no object.
	IsEmpty bool `cbor:",omitempty"`
	// Failure is an error of the upload, as opposed to one of the call.
	Failure string `cbor:",omitempty"`
}

// Run coordinates the uploads and deletes expired objects while this node is the first of state.Archive.Nodes.
func (s *Service) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { s.runPasses(ctx, &s.status.Failure, s.uploadPendingPeriods) })
	loops.Go(func() { s.runPasses(ctx, &s.status.DeletionFailure, s.deleteExpiredObjects) })
	loops.Wait()
	return nil
}

// runPasses repeats runPass while this node is the coordinator, and keeps its error in failure, a field of s.status.
func (s *Service) runPasses(ctx context.Context, failure *string, runPass func(context.Context, *state.State) error) {
	for host.Sleep(ctx, passInterval) == nil {
		var err error
		if current := s.config.View.GetState(); s.isCoordinator(current) {
			err = runPass(ctx, current)
		}
		if ctx.Err() == nil {
			s.setFailure(failure, err)
		}
	}
}

func (s *Service) isCoordinator(current *state.State) bool {
	return s.CheckURL(current) == nil && slices.Index(current.Archive.Nodes, s.config.Node) == 0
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
	if err := s.config.Objects.DeleteBefore(ctx, getDirectory(current), formatTime(spared.From)); err != nil {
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
		if slices.ContainsFunc(s.status.Uploaded, period.Overlaps) {
			continue
		}
		takesOldest = !takesOldest
		err := s.uploadPeriod(ctx, current, period)
		if err == nil {
			s.addUploadedPeriod(period, current.Archive.Cursor)
		} else if ctx.Err() == nil {
			failure = err
			s.setFailure(&s.status.Failure, err)
		}
	}
	return failure
}

func (s *Service) addUploadedPeriod(period model.TimeRange, cursor model.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isPassed := func(uploaded model.TimeRange) bool { return uploaded.To <= cursor }
	s.status.Uploaded = slices.DeleteFunc(model.AddRange(s.status.Uploaded, period), isPassed)
}

// uploadPeriod uploads the logs before the indexes, so that an index implies the logs of its period.
func (s *Service) uploadPeriod(ctx context.Context, current *state.State, period model.TimeRange) error {
	var uploads errgroup.Group
	first, last := getEpochs(current, period)
	for _, source := range stream.ListStreams(current, first, last) {
		var holders []model.NodeID
		for _, held := range source.Copies {
			holders = append(holders, held.Node)
		}
		uploads.Go(func() error { return s.delegateUpload(ctx, object{Period: period, Stream: source.ID}, holders) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	nodes, periodNumber := current.Archive.Nodes, int(period.From/(period.To-period.From))
	for group := range (current.Settings.PartitionCount + groupSize - 1) / groupSize {
		first := periodNumber + group
		builders := []model.NodeID{nodes[first%len(nodes)], nodes[(first+1)%len(nodes)]}
		uploads.Go(func() error {
			return s.delegateUpload(ctx, object{Period: period, Group: group}, builders)
		})
	}
	return uploads.Wait()
}

func getEpochs(current *state.State, period model.TimeRange) (first, last model.Epoch) {
	return current.Settings.GetEpoch(period.From), current.Settings.GetEpoch(period.To - 1)
}

// delegateUpload asks one of nodes after the other until target exists.
func (s *Service) delegateUpload(ctx context.Context, target object, nodes []model.NodeID) error {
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
	case response.Failure != "":
		return errors.New(response.Failure)
	case response.IsEmpty || node == s.config.Node:
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, visibilityTimeout)
	defer cancel()
	if _, err := s.readRange(ctx, target.getName(current), 0, 1); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s does not see the object, so the nodes do not share %s", s.config.Node, current.Archive.URL)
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
		return &uploadResponse{Failure: err.Error()}, nil
	}
	return &uploadResponse{IsEmpty: isEmpty}, nil
}

// uploadObject writes target unless it exists.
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
	if _, err := s.config.Objects.ReadRange(ctx, target.getName(current), 0, 1); !errors.Is(err, fs.ErrNotExist) {
		return false, err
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
	if err == nil {
		s.uploadedBytes.Add(float64(size))
		s.uploadedCount.Inc()
	}
	return err
}
