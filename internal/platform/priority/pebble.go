package priority

import "github.com/cockroachdb/pebble/v2/vfs"

// WrapPebbleDisk returns a file system on which Pebble's flushes and compactions call YieldToRequests before each
// write. Pebble holds none of its locks then.
func (g *Gate) WrapPebbleDisk(disk vfs.FS) vfs.FS { return yieldingDisk{FS: disk, gate: g} }

type yieldingDisk struct {
	vfs.FS
	gate *Gate
}

func (d yieldingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	switch category {
	case "pebble-memtable-flush", "pebble-compaction", "pebble-blob-file-rewrite":
		return yieldingFile{File: file, gate: d.gate}, nil
	default:
		return file, nil
	}
}

func (d yieldingDisk) Unwrap() vfs.FS { return d.FS }

type yieldingFile struct {
	vfs.File
	gate *Gate
}

func (f yieldingFile) Write(data []byte) (int, error) {
	f.gate.YieldToRequests()
	return f.File.Write(data)
}
