package registry

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// A format version is the first byte of every command, and is stored in the state row.
const (
	// baseVersion is the oldest version of a command. A state row with a lower number has this version's layout.
	baseVersion = 3
	// formatVersion has segments and lists. Only updates have it, and the first of them raises the state's version.
	formatVersion = 4
)

// commandKind is the second byte of a command.
type commandKind byte

const (
	reportCommand commandKind = iota + 1
	updateCommand
	reserveCommand
	exportCommand
	expireCommand
	markLateCommand
	exportProgressCommand
	registerPacksCommand
	judgeCommand
	pinCommand
	pinLateCommand
	searchSegmentCommand
	admitMatchesCommand
	nameTrafficCommand
	eraseCommand
	commandKindEnd
)

var errMalformed = errors.New("registry value is truncated or malformed")

func encodeCommand(kind commandKind, body any) []byte {
	return append([]byte{baseVersion, byte(kind)}, codec.Encode(body)...)
}

// decoder reads the fields of a key or a packed value. After an error it returns zero values.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) hasMore() bool { return len(d.data) > 0 }

func (d *decoder) readBytes(size int) []byte {
	if len(d.data) < size {
		d.data, d.err = nil, errMalformed
		return make([]byte, size)
	}
	field := d.data[:size]
	d.data = d.data[size:]
	return field
}

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errMalformed
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readInteger() uint64 { return binary.BigEndian.Uint64(d.readBytes(integerSize)) }

func (d *decoder) readTime() model.Time { return model.Time(d.readInteger()) }

func (d *decoder) readID() [idSize]byte { return [idSize]byte(d.readBytes(idSize)) }

func (d *decoder) readRecord() RecordKey {
	return RecordKey{Bucket: d.readTime(), Fingerprint: d.readID()}
}

func (d *decoder) readTrace() model.TraceKey {
	return model.TraceKey{Start: d.readTime(), ID: d.readID()}
}

// readMembers reads the result of appendMembers, to the end of the data.
func (d *decoder) readMembers() []Member {
	members := make([]Member, 0, len(d.data)/memberSize)
	for d.hasMore() {
		members = append(members, Member{Record: d.readRecord(), Trace: d.readTrace()})
	}
	return members
}

func appendMembers(data key, members []Member) []byte {
	data = slices.Grow(data, len(members)*memberSize)
	for _, member := range members {
		data = data.addRecord(member.Record).addTrace(member.Trace)
	}
	return data
}

// growByDoubling makes room for count more items. Growing by append alone would copy a large slice about five times.
func growByDoubling[Slice ~[]Item, Item any](items Slice, count int) Slice {
	if cap(items)-len(items) >= count {
		return items
	}
	return slices.Grow(items, count+len(items))
}

// groupByBucket sorts items stably by bucket, and yields those of each bucket.
func groupByBucket[Item any](items []Item, getBucket func(Item) model.Time) iter.Seq2[model.Time, []Item] {
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(getBucket(a), getBucket(b)) })
	return func(yield func(model.Time, []Item) bool) {
		for from, to := 0, 1; from < len(items); to++ {
			if bucket := getBucket(items[from]); to == len(items) || getBucket(items[to]) != bucket {
				if !yield(bucket, items[from:to]) {
					return
				}
				from = to
			}
		}
	}
}

func appendVarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

// appendFlaggedTime packs flag together with t, which is at least base.
func appendFlaggedTime(data []byte, base, t model.Time, flag bool) []byte {
	value := uint64(t-base) << 1
	if flag {
		value |= 1
	}
	return binary.AppendUvarint(data, value)
}

func (d *decoder) readFlaggedTime(base model.Time) (t model.Time, flag bool) {
	value := d.readVarint()
	return base + model.Time(value>>1), value&1 != 0
}

// rootErrorFlag is added to a number of bins that Counts.RootErrorCount follows. It exceeds model.MaxBinCount.
const rootErrorFlag = 1 << 13

func appendCounts(data []byte, counts *Counts) []byte {
	binCount := uint64(len(counts.Durations))
	if counts.RootErrorCount == 0 {
		data = appendVarints(data, counts.TraceCount, counts.ErrorCount, binCount)
	} else {
		data = appendVarints(data, counts.TraceCount, counts.ErrorCount, binCount+rootErrorFlag, counts.RootErrorCount)
	}
	for _, bin := range counts.Durations {
		data = appendVarints(data, uint64(bin.Index), bin.Count)
	}
	return data
}

// readCounts reads the result of appendCounts. It reuses the array of counts.Durations.
func (d *decoder) readCounts(counts *Counts) {
	counts.TraceCount, counts.ErrorCount, counts.RootErrorCount = d.readVarint(), d.readVarint(), 0
	binCount := d.readVarint()
	if binCount&rootErrorFlag != 0 {
		counts.RootErrorCount = d.readVarint()
	}
	binCount = min(binCount&^rootErrorFlag, model.MaxBinCount)
	counts.Durations = slices.Grow(counts.Durations[:0], int(binCount))
	for range binCount {
		bin := model.HistogramBin{Index: model.BinIndex(d.readVarint()), Count: d.readVarint()}
		counts.Durations = append(counts.Durations, bin)
	}
}
