package epochlog

import (
	"io"

	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/bufferpool"
)

// WriteLog verifies the first size bytes of the log of key, and writes them to output.
func (s *Store) WriteLog(output io.Writer, key Key, size int64) error {
	var padding [blockAlignment]byte
	return s.visitBlocks(key, 0, size, func(_ int64, block Block) error {
		s.gate.YieldToRequests()
		if _, err := output.Write(block); err != nil {
			return err
		}
		_, err := output.Write(padding[:block.GetPaddedSize()-int64(len(block))])
		return err
	})
}

// RemoteReader reads copies of logs that are not in a Store, and caches their definitions. The zero value is ready. It
// is safe for concurrent use.
type RemoteReader struct{ recentEntries entryCache }

// OpenExtractor is Store.OpenExtractor for the log that readRange reads.
func (r *RemoteReader) OpenExtractor(
	directory *Directory, readRange func(offset int64, size int) ([]byte, error),
) *Extractor {
	return &Extractor{
		log: remoteLog(readRange), directory: directory, recentEntries: &r.recentEntries,
		spans: spanExtractors.Get().(*otlp.Extractor),
	}
}

type remoteLog func(offset int64, size int) ([]byte, error)

func (readRange remoteLog) readPages(start, end int64) (pageRange, error) {
	data, err := readRange(start, int(end-start))
	if err != nil {
		return pageRange{}, err
	}
	return pageRange{offset: start, data: data}, nil
}

func (remoteLog) close() {}

// EncodeDirectory returns the input of DecodeDirectory.
func (x Index) EncodeDirectory() ([]byte, error) {
	section, err := x.appendSection(nil, locationSection)
	defer bufferpool.Put(section)
	return append([]byte(nil), section...), err
}

// DecodeDirectory returns the directory of the log of key. encoded must be intact, and not of format version 3.
func DecodeDirectory(key Key, encoded []byte) (*Directory, error) {
	return decodeDirectory(key, encoded, false)
}
