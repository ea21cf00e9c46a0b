package pebblefs

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/parity"
)

// Pebble panics if its rewrite of a blob file cannot read a block, but handles a failure to create the output. So Disk
// verifies the input then, which also leaves it in the page cache.

const (
	blobRewriteCategory = "pebble-blob-file-rewrite"
	// blobRewriteRetryDelay slows Pebble's immediate retries.
	blobRewriteRetryDelay = 100 * time.Millisecond
)

// BeginBlobRewrite must be pebble.EventListener.BlobFileRewriteBegin. Pebble runs one rewrite at a time.
func (d *Disk) BeginBlobRewrite(info pebble.BlobFileRewriteInfo) {
	d.rewrittenBlobPath.Store(new(d.PathJoin(d.directory, info.Input.DiskFileNum.String()+".blob")))
}

// checkBlobRewrite fails the store if the input of the running rewrite is unreadable or differs from its parity.
func (d *Disk) checkBlobRewrite() error {
	err := d.recordFailure(nil)
	if path := d.rewrittenBlobPath.Load(); err == nil && path != nil {
		err = d.verifyStripes(*path)
	}
	if err != nil {
		time.Sleep(blobRewriteRetryDelay)
	}
	return err
}

func (d *Disk) verifyStripes(path string) error {
	file, err := d.Open(path)
	if err != nil {
		return err
	}
	_ = file.Close() // Only the checks of Open are needed.
	table, err := d.openStripes(path)
	if err != nil {
		return err
	}
	defer table.close()
	guard, buffer := readGuard{File: table.file, disk: d, name: path}, make([]byte, parity.StripeSize)
	for stripe := range table.listStripes {
		data := buffer[:stripe.size]
		if _, err = guard.ReadAt(data, stripe.offset); err != nil {
			return err
		}
		if stripe.record != nil && !parity.IsStripeIntact(data, stripe.record) {
			return d.reportCorruption(fmt.Errorf("%s differs from its parity at offset %d", path, stripe.offset))
		}
	}
	return nil
}
