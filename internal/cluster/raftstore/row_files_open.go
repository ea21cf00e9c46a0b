package raftstore

import (
	"errors"
	"path"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
)

func (s *Store) listRowFiles() (files []RowFile, err error) {
	reader := Reader{source: s.database, prefix: []byte{rowFileKeyTag}}
	err = reader.Scan(nil, nil, func(_, value []byte) (bool, error) {
		files = append(files, RowFile{})
		return true, codec.Decode(value, &files[len(files)-1])
	})
	return files, err
}

// loadRowFiles lists each group's files, and removes those that a crash has left before their first commit or after
// their deletion. It opens none for appending, because a crash may have left bytes at its end.
func (s *Store) loadRowFiles() error {
	files, err := s.listRowFiles()
	if err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, file := range files {
		group := s.GetRowFiles(file.Group)
		group.files, group.lastNumber, isListed[file.getName()] = append(group.files, file), file.Number, true
		if info, err := s.disk.Stat(group.getPath(file.Number)); err != nil || info.Size() < file.Size {
			s.logger.Warn("a file of stored blocks is missing or truncated", "path", group.getPath(file.Number), "error", err)
			group.hasShortFile = true
		}
	}
	s.rowFileBytes.Store(sumFileSizes(files))
	names, err := s.disk.List(s.getPath(databaseName))
	for _, name := range names {
		if path.Ext(name) == rowFileExtension && !isListed[name] {
			err = errors.Join(err, s.disk.Remove(s.disk.PathJoin(s.directory, databaseName, name)))
		}
	}
	return err
}

// SyncRowFiles makes the files to which batch refers durable. It precedes the commit, which may reach the disk at once.
func (s *Store) SyncRowFiles(batch *Batch) {
	var syncs errgroup.Group
	for _, files := range batch.unsyncedFiles {
		syncs.Go(files.syncOutput)
	}
	if batch.hasNewRowFile {
		syncs.Go(func() error { return host.SyncDirectory(s.disk, s.getPath(databaseName)) })
	}
	batch.recordError(syncs.Wait())
}
