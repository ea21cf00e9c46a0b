package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// An upload has no deadline, because a large period can need many times its length on a slow link. It fails when it
// makes no progress for a period and stallMargin.
const stallMargin = 10 * time.Second

var uploadMethod = transport.Method[object, uploadResponse]{
	Name: "archive.Upload", Lane: transport.BulkLane, IsCancellable: true, ExtraHoldTime: time.Minute + stallMargin,
}

type uploadResponse struct {
	// IsEmpty is true for a stream without records in the period, which gets no object.
	IsEmpty bool `cbor:",omitempty"`
	// Failure is an error of the upload, as opposed to one of the call.
	Failure string `cbor:",omitempty"`
	// IsStoreFailure is true if Failure comes from the node's access to the store, and not from its logs or checkpoints.
	IsStoreFailure bool `cbor:",omitempty"`
	// IsRunning is true if the upload continues after the call, so that another call can wait for it. Failure is then set
	// too, for a coordinator that does not know this field.
	IsRunning bool `cbor:",omitempty"`
}

// storeError is an error for which uploadResponse.IsStoreFailure is true.
type storeError struct{ error }

// upload is the writing of one object by this node.
type upload struct {
	cancel func()
	// response is set when isFinished is closed.
	response   uploadResponse
	isFinished chan struct{}
}

func getStallTimeout(period model.TimeRange) time.Duration {
	return period.To.Sub(period.From) + stallMargin
}

// handleUpload waits for the upload of target, which it starts unless it is running.
func (s *Service) handleUpload(ctx context.Context, target *object) (*uploadResponse, error) {
	running := s.startUpload(*target)
	select {
	case <-running.isFinished:
		return &running.response, nil
	case <-time.After(getStallTimeout(target.Period) + time.Second/2):
		return &uploadResponse{Failure: "the upload is still running", IsRunning: true}, nil
	case <-ctx.Done():
		running.cancel()
		return nil, ctx.Err()
	}
}

func (s *Service) startUpload(target object) *upload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.uploads[target]; running != nil {
		return running
	}
	ctx, cancel := context.WithCancel(s.uploadContext)
	started := &upload{cancel: cancel, isFinished: make(chan struct{})}
	s.uploads[target] = started
	go func() {
		defer cancel()
		stallTimer := time.AfterFunc(getStallTimeout(target.Period), cancel)
		isEmpty, err := s.uploadObject(ctx, target, func() { stallTimer.Reset(getStallTimeout(target.Period)) })
		if started.response.IsEmpty = isEmpty; err != nil {
			_, started.response.IsStoreFailure = errors.AsType[storeError](err)
			if !stallTimer.Stop() {
				err = fmt.Errorf("no progress for %s: %w", getStallTimeout(target.Period), err)
			}
			started.response.Failure = err.Error()
		}
		stallTimer.Stop()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.uploads, target)
		close(started.isFinished)
	}()
	return started
}

// uploadObject writes target unless it can be read.
func (s *Service) uploadObject(ctx context.Context, target object, recordProgress func()) (isEmpty bool, err error) {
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
	recordProgress()
	if _, err = s.config.Objects.ReadRange(ctx, target.getName(current), 0, 1); err == nil {
		return false, nil
	} else if err = cmp.Or(s.checkMount(ctx, current, err), ctx.Err()); err != nil {
		return false, storeError{err}
	}
	recordProgress()
	putObject := func(size int64, table []byte, writeSections func(io.Writer) error) error {
		recordProgress()
		err := s.config.Objects.PutObject(ctx, target.getName(current), size, func(output io.Writer) error {
			output = progressWriter{ctx, output, recordProgress}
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
	if target.Stream != 0 {
		return false, s.uploadLogs(current, target, extents, putObject)
	}
	return false, s.uploadIndex(ctx, current, target, putObject)
}

// objectWriter writes an object of size bytes: table, and then the rest through writeSections.
type objectWriter func(size int64, table []byte, writeSections func(io.Writer) error) error

// progressWriter calls recordProgress for each part that output takes, and fails once ctx has ended.
type progressWriter struct {
	ctx            context.Context
	output         io.Writer
	recordProgress func()
}

func (w progressWriter) Write(data []byte) (writtenSize int, err error) {
	const maxPartSize = 256 << 10
	for writtenSize < len(data) && err == nil {
		if err = w.ctx.Err(); err == nil {
			var size int
			size, err = w.output.Write(data[writtenSize:min(len(data), writtenSize+maxPartSize)])
			writtenSize += size
			w.recordProgress()
		}
	}
	return writtenSize, err
}
