package epochlog

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"flowdedup/internal/platform/model"
)

// A released file becomes a later epoch's. Overwriting it allocates no inode and no blocks, and its release
// frees none (journal/log-path-cost.md).
const (
	// The name of a spare file has stream 0, the epoch that the file had, and one of these with a serial number.
	spareLogPrefix, spareIndexPrefix = "spare", "spare-index"
	// A spare file is reused if it exceeds the expected size by at most that size divided by spareSlackDivisor.
	spareSlackDivisor = 8
)

type sparePool struct {
	mutex sync.Mutex
	// files is ordered by the time of release.
	files []spare
}

type spare struct {
	file File
	// kind is the one that file had.
	kind       FileKind
	size       int64
	releasedAt time.Time
	// reusableBefore is above the epoch of any file that may overwrite this one.
	reusableBefore model.Epoch
}

// MayHaveSpans is false for an index, which has only summaries.
func (f File) MayHaveSpans() bool {
	return f.Kind != IndexFile && !strings.HasPrefix(string(f.Kind), spareIndexPrefix)
}

// RecycleFile is RemoveFile, except that the disk space stays in use until TrimSpareFiles frees it, or a new file of an
// epoch before reusableBefore takes it. A reader that still has file open may get ErrMissing.
func (s *Store) RecycleFile(file File, reusableBefore model.Epoch) error {
	s.recentIndexes.removeFile(file)
	prefix := spareLogPrefix
	if file.Kind == IndexFile {
		prefix = spareIndexPrefix
	}
	name := File{Key{Epoch: file.Epoch}, FileKind(fmt.Sprint(prefix, s.lastTemporaryID.Add(1)))}
	added := spare{
		file: name, kind: file.Kind, size: s.GetFileSize(file), releasedAt: time.Now(), reusableBefore: reusableBefore,
	}
	if added.size == 0 || s.renameFile(file, s, added.file) != nil { // A full disk may refuse a new name.
		return s.RemoveFile(file)
	}
	s.spares.mutex.Lock()
	defer s.spares.mutex.Unlock()
	s.spares.files = append(s.spares.files, added)
	return nil
}

// TrimSpareFiles deletes the files that have been spare for maxAge. It also retries the deletions of temporary files.
func (s *Store) TrimSpareFiles(maxAge time.Duration) {
	for _, expired := range s.spares.takeExpired(maxAge) {
		s.abandonedFiles.Store(expired.file, nil)
	}
	s.removeAbandonedFiles()
}

// renameSpareFile makes a spare file the file target, and returns its size. That is zero if none fits expectedSize.
func (s *Store) renameSpareFile(target File, kind FileKind, expectedSize int64) int64 {
	taken := s.spares.takeLargest(kind, target.Epoch, expectedSize+expectedSize/spareSlackDivisor)
	if taken.size > 0 && s.renameFile(taken.file, s, target) != nil {
		s.abandonedFiles.Store(taken.file, nil)
		return 0
	}
	return taken.size
}

// takeLargest removes the largest file of kind that epoch may reuse and that has at most maxSize bytes. It returns the
// zero value if there is none.
func (p *sparePool) takeLargest(kind FileKind, epoch model.Epoch, maxSize int64) (largest spare) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, candidate := range p.files {
		if candidate.kind == kind && epoch < candidate.reusableBefore &&
			candidate.size <= maxSize && candidate.size > largest.size {
			largest = candidate
		}
	}
	p.files = slices.DeleteFunc(p.files, func(candidate spare) bool { return candidate.file == largest.file })
	return largest
}

func (p *sparePool) takeExpired(maxAge time.Duration) (expired []spare) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.files) > 0 && time.Since(p.files[0].releasedAt) >= maxAge {
		expired, p.files = append(expired, p.files[0]), p.files[1:]
	}
	return expired
}
