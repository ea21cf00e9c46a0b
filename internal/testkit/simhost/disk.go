package simhost

import (
	"cmp"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// defaultCapacity is the size that a disk reports while it has no capacity limit.
const defaultCapacity = 1 << 40

// Snapshot is an immutable copy of a disk.
type Snapshot struct{ files *vfs.MemFS }

// File describes a regular file.
type File struct {
	Path string
	Size int64
}

// SetSyncLatency sets the duration of each fsync. It is zero by default.
func (m *Machine) SetSyncLatency(latency Latency) {
	m.world.applyChange(func() { m.syncLatency = latency })
}

// SetReadLatency sets the duration of each ReadAt. It is zero by default.
func (m *Machine) SetReadLatency(latency time.Duration) {
	m.world.applyChange(func() { m.readLatency = latency })
}

// SetDiskError makes every disk operation but Close fail with err. A nil err ends the fault.
func (m *Machine) SetDiskError(err error) { m.world.applyChange(func() { m.diskError = err }) }

// AddBadSector makes the reads of the 4 KiB around offset in the file at filePath fail with EIO, until a rename
// replaces it or RemoveBadSectors is called. The sector stays with a file that is renamed, also with its directory.
func (m *Machine) AddBadSector(filePath string, offset int64) {
	m.AddFaultySector(filePath, offset, 0, syscall.EIO)
}

// AddFaultySector is AddBadSector for reads that take delay and then fail with err, or succeed if err is nil.
func (m *Machine) AddFaultySector(filePath string, offset int64, delay time.Duration, err error) {
	added := badSector{filePath, offset / sectorSize * sectorSize, delay, err}
	m.world.applyChange(func() { m.badSectors = append(m.badSectors, added) })
}

// RemoveBadSectors ends the effect of AddBadSector.
func (m *Machine) RemoveBadSectors() { m.world.applyChange(func() { m.badSectors = nil }) }

// SetDiskHung blocks or resumes every disk operation.
func (m *Machine) SetDiskHung(isHung bool) { m.world.applyChange(func() { m.isDiskHung = isHung }) }

// SetDiskCapacity makes writes fail with ENOSPC while the files total byteCount or more. Zero
// removes the limit.
func (m *Machine) SetDiskCapacity(byteCount int64) {
	m.world.applyChange(func() { m.diskCapacity = byteCount })
}

// TakeSnapshot copies the disk, with its unsynced data.
func (m *Machine) TakeSnapshot() Snapshot {
	m.world.mutex.Lock()
	defer m.world.mutex.Unlock()
	return Snapshot{files: m.cloneFiles(m.files, 100)}
}

// CloneSyncedFiles returns a copy of the data that is certain to survive a Crash.
func (m *Machine) CloneSyncedFiles() vfs.FS {
	m.world.mutex.Lock()
	defer m.world.mutex.Unlock()
	return m.cloneFiles(m.files, 0)
}

// RestoreSnapshot rolls the disk back for the next Start.
func (m *Machine) RestoreSnapshot(snapshot Snapshot) {
	m.world.applyChange(func() { m.files = m.cloneFiles(snapshot.files, 0) })
}

// WipeDisk empties the disk for the next Start.
func (m *Machine) WipeDisk() { m.world.applyChange(func() { m.files = vfs.NewCrashableMem() }) }

// ListFiles returns the disk's regular files, ordered by path.
func (m *Machine) ListFiles() []File {
	m.world.mutex.Lock()
	defer m.world.mutex.Unlock()
	return listFiles(m.files, "/")
}

// FlipBit inverts the lowest bit of the byte at offset in the file at filePath, and syncs the file.
func (m *Machine) FlipBit(filePath string, offset int64) error {
	m.world.mutex.Lock()
	defer m.world.mutex.Unlock()
	file, err := m.files.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	if _, err := file.WriteAt([]byte{value[0] ^ 1}, offset); err != nil {
		return err
	}
	return file.Sync()
}

func (m *Machine) cloneFiles(files *vfs.MemFS, unsyncedPercentage int) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercentage, RNG: m.world.random})
}

// listFiles omits the files that are removed while it runs.
func listFiles(files vfs.FS, directory string) []File {
	names, _ := files.List(directory)
	slices.Sort(names)
	var found []File
	for _, name := range names {
		child := path.Join(directory, name)
		if info, err := files.Stat(child); err == nil && info.IsDir() {
			found = append(found, listFiles(files, child)...)
		} else if err == nil {
			found = append(found, File{Path: child, Size: info.Size()})
		}
	}
	return found
}

// disk is one process's view of its machine's files.
type disk struct {
	vfs.FS
	process *process
	files   *vfs.MemFS
	// locks holds the lock files, so that the locks end with the process.
	locks *vfs.MemFS
}

func newDisk(owner *process, files *vfs.MemFS) *disk {
	d := &disk{process: owner, files: files, locks: vfs.NewMem()}
	d.FS = errorfs.Wrap(files, errorfs.InjectorFunc(d.injectFault))
	return d
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return copyingFile{file}, nil
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return copyingFile{file}, nil
}

// copyingFile preserves written buffers, as an operating system does. With -race, Pebble's in-memory files invert them.
type copyingFile struct{ vfs.File }

func (f copyingFile) Write(data []byte) (int, error) { return f.File.Write(slices.Clone(data)) }

func (d *disk) Lock(name string) (io.Closer, error) {
	if _, err := d.Stat(path.Dir(name)); err != nil {
		return nil, err
	}
	return d.locks.Lock(url.PathEscape(name))
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if err := d.injectFault(errorfs.Op{Kind: errorfs.OpGetDiskUsage}); err != nil {
		return vfs.DiskUsage{}, err
	}
	machine := d.process.machine
	machine.world.mutex.Lock()
	defer machine.world.mutex.Unlock()
	total := uint64(cmp.Or(machine.diskCapacity, defaultCapacity))
	used := min(uint64(d.getUsedBytes()), total)
	return vfs.DiskUsage{TotalBytes: total, UsedBytes: used, AvailBytes: total - used}, nil
}

func (d *disk) getUsedBytes() int64 {
	var total int64
	for _, file := range listFiles(d.files, "/") {
		total += file.Size
	}
	return total
}

// injectFault runs before each operation.
func (d *disk) injectFault(operation errorfs.Op) error {
	machine, world := d.process.machine, d.process.machine.world
	world.mutex.Lock()
	defer world.mutex.Unlock()
	var delay time.Duration
	if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && machine.syncLatency.Max > 0 {
		delay = world.drawDelay(machine.syncLatency)
	} else if operation.Kind == errorfs.OpFileReadAt {
		delay = machine.readLatency
	}
	if delay > 0 {
		world.mutex.Unlock()
		time.Sleep(delay)
		world.mutex.Lock()
	}
	// A killed process shares machine.files with its successor. A crashed one has a private copy.
	for d.process.isKilled || d.process.isRunning() && (machine.isPaused || machine.isDiskHung) {
		world.changed.Wait()
	}
	isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
	switch {
	case !d.process.isRunning() || operation.Kind == errorfs.OpFileClose:
		return nil
	case isWrite && machine.diskCapacity > 0 && d.getUsedBytes() >= machine.diskCapacity:
		return syscall.ENOSPC
	default:
		return machine.diskError
	}
}

const sectorSize = 4 << 10

type badSector struct {
	path   string
	offset int64
	delay  time.Duration
	err    error
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &inputFile{File: file, machine: d.process.machine, path: name}, nil
}

func (d *disk) Rename(oldName, name string) error {
	if err := d.FS.Rename(oldName, name); err != nil {
		return err
	}
	machine := d.process.machine
	machine.world.mutex.Lock()
	defer machine.world.mutex.Unlock()
	machine.badSectors = slices.DeleteFunc(machine.badSectors, func(sector badSector) bool { return sector.path == name })
	for index, sector := range machine.badSectors {
		if rest, isMoved := strings.CutPrefix(sector.path+"/", oldName+"/"); isMoved {
			machine.badSectors[index].path = path.Join(name, rest)
		}
	}
	return nil
}

// inputFile fails the reads of bad sectors.
type inputFile struct {
	vfs.File
	machine *Machine
	path    string
	// offset is that of the next Read.
	offset int64
}

// readBadSector has the delay and the error of the first bad sector among size bytes at offset, if there is one.
func (f *inputFile) readBadSector(offset int64, size int) error {
	var found badSector
	f.machine.world.mutex.Lock()
	index := slices.IndexFunc(f.machine.badSectors, func(sector badSector) bool {
		return sector.path == f.path && offset < sector.offset+sectorSize && sector.offset < offset+int64(size)
	})
	if index >= 0 {
		found = f.machine.badSectors[index]
	}
	f.machine.world.mutex.Unlock()
	time.Sleep(found.delay)
	return found.err
}

func (f *inputFile) ReadAt(destination []byte, offset int64) (int, error) {
	if err := f.readBadSector(offset, len(destination)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(destination, offset)
}

func (f *inputFile) Read(destination []byte) (int, error) {
	if err := f.readBadSector(f.offset, len(destination)); err != nil {
		return 0, err
	}
	size, err := f.File.Read(destination)
	f.offset += int64(size)
	return size, err
}
