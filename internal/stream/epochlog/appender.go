package epochlog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

var errAppenderClosed = errors.New("appender is closed")

// Appender writes the log files of one stream in epoch order.
type Appender struct {
	store *Store

	// lock is a channel, because it is held during disk I/O and virtual time stops while a sync.Mutex is awaited.
	lock   chan struct{}
	key    Key
	output vfs.File
	size   int64
	// err is permanent, because the file's content is unknown after a failed write or sync.
	err error
}

// NewAppender returns an appender for a stream that has no files in the store.
func (s *Store) NewAppender() *Appender { return &Appender{store: s, lock: make(chan struct{}, 1)} }

// Append makes block durable at offset, which must be the current size of the log of key. It may
// overwrite the spare capacity of block.
func (a *Appender) Append(key Key, offset int64, block Block) error {
	a.lock <- struct{}{}
	defer func() { <-a.lock }()
	if a.err == nil {
		a.err = a.appendLocked(key, offset, block)
	}
	return a.err
}

func (a *Appender) appendLocked(key Key, offset int64, block Block) error {
	if key.Epoch > a.key.Epoch {
		if err := a.startFile(key, block); err != nil {
			return err
		}
	}
	if key != a.key || offset != a.size {
		return fmt.Errorf("block for offset %d of %v follows offset %d of %v", offset, key, a.size, a.key)
	}
	a.size += block.GetPaddedSize()
	return a.store.writeDurably(a.output, block)
}

func (a *Appender) startFile(key Key, first Block) error {
	a.closeFile()
	var expectedSize int64
	if first.IsSequenced() { // A log without a salt needs an empty file.
		expectedSize = a.size
	}
	output, err := a.store.createFile(File{key, LogFile}, LogFile, expectedSize)
	if err != nil {
		return err
	}
	a.key, a.output, a.size = key, output, 0
	return a.store.health.trackWrite(func() error { return host.SyncDirectory(a.store.disk, a.store.directory) })
}

func (a *Appender) closeFile() {
	if a.output != nil {
		_ = a.output.Close() // Every successful Append has already synced the file.
		a.output = nil
	}
}

// Close waits for a running Append and makes later ones fail.
func (a *Appender) Close() {
	a.lock <- struct{}{}
	defer func() { <-a.lock }()
	a.closeFile()
	a.err = errAppenderClosed
}
