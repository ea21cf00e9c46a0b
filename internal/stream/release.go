package stream

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const (
	// maxSpareAge covers two passes of runRelease at the default report interval, because releases are uneven.
	maxSpareAge = 12 * time.Second
	// Spare files are kept only while the disk has room for the streams' size divided by spareMarginDivisor.
	spareMarginDivisor = 4
)

// runRelease recycles the files that are below their watermark or belong to a dropped copy.
func (s *Service) runRelease(ctx context.Context) {
	for host.Sleep(ctx, s.config.Catalog.GetState().Settings.ReportInterval) == nil {
		files, err := s.store.ListFiles()
		for _, file := range files {
			s.config.Gate.YieldToRequests()
			if ctx.Err() == nil {
				err = errors.Join(err, s.releaseUnlessRetained(file))
			}
		}
		s.trimSpareFiles()
		if err != nil {
			s.config.Logger.Warn("cannot release stream files", "error", err)
		}
	}
}

func (s *Service) trimSpareFiles() {
	maxAge := maxSpareAge
	if s.checkCopySpace(s.store.GetStoredBytes()/spareMarginDivisor, false) != nil {
		maxAge = 0
	}
	s.store.TrimSpareFiles(maxAge)
}

// releaseUnlessRetained uses the newest state, because a dropped copy can be listed and confirmed again during a pass.
func (s *Service) releaseUnlessRetained(file epochlog.File) error {
	state := s.config.Catalog.GetState()
	if s.isFileRetained(state, file) {
		return nil
	}
	err := s.releaseFile(state, file)
	if file.Epoch >= state.GetIndexWatermark() && !s.isHolder(state, file.Stream) {
		// If the copy was listed again during the removal, runRepair has seen the file and must check it again.
		s.damage.addKey(file.Key, false)
	}
	return err
}

// isFileRetained reports whether this node must keep file.
func (s *Service) isFileRetained(state *state.State, file epochlog.File) bool {
	watermark := state.GetIndexWatermark()
	if file.Kind == epochlog.LogFile {
		watermark = state.GetLogWatermark(s.config.Process.Node)
	} else if file.Kind != epochlog.IndexFile {
		return true
	}
	// A state that excludes this process may lack streams whose requests it must resend.
	if file.Stream > state.LastStreamID || !state.IsRegistered(s.config.Process) {
		return true
	}
	return s.isHolder(state, file.Stream) && file.Epoch >= watermark
}

func (s *Service) isHolder(state *state.State, id model.StreamID) bool {
	stream := state.Streams[id]
	return stream != nil && stream.HasCopy(s.config.Process.Node)
}

func (s *Service) releaseFile(state *state.State, file epochlog.File) error {
	// An index can outlive its log, after which its runs cannot be derived.
	if file.Kind == epochlog.LogFile && s.isFileRetained(state, epochlog.File{Key: file.Key, Kind: epochlog.IndexFile}) {
		extents, isFinal := s.replicas.getFinalExtents(file.Stream, file.Epoch, file.Epoch)
		if !isFinal {
			return nil
		}
		if len(extents) > 0 {
			err := s.useFinalIndex(file.Key, epochlog.Index.CheckStoredRuns)
			if isDamage(err) {
				return nil // runRepair may need the intact blocks of every copy.
			} else if err != nil {
				return err
			}
		}
	}
	if file.Kind == epochlog.LogFile && s.config.RecordRelease != nil {
		if err := s.config.RecordRelease(s.store, file); err != nil {
			return err
		}
	}
	// A reused file can end with its earlier content, so erased spans must stay in files of epochs before
	// model.Erasure.WrittenBefore. For an erasure that state lacks, however outdated it is, that is after reusableBefore.
	settings := &state.Settings
	if file.Kind == epochlog.LogFile && settings.GetEpochStart(file.Epoch) < state.Erasures.GetWrittenBefore() {
		return s.store.RemoveFile(file)
	}
	reusableBefore := settings.GetEpoch(state.Time.Add(2*settings.Window + settings.Lookback))
	return s.store.RecycleFile(file, reusableBefore)
}
