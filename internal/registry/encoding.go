package registry

import (
	"encoding/binary"
	"errors"

	"flowdedup/internal/codec"
	"flowdedup/internal/model"
)

// formatVersion is the first byte of every command, and is stored in the state row.
const formatVersion = 1

// commandKind is the second byte of a command.
type commandKind byte

const (
	reportCommand commandKind = iota + 1
	updateCommand
	reserveCommand
	exportCommand
	expireCommand
)

var errMalformed = errors.New("registry value is truncated or malformed")

func encodeCommand(kind commandKind, body any) []byte {
	return append([]byte{formatVersion, byte(kind)}, codec.Encode(body)...)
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
	for _, member := range members {
		data = data.addRecord(member.Record).addTrace(member.Trace)
	}
	return data
}

func appendVarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

// appendClaim packs claim, whose trace opened in the report interval that begins at intervalStart.
func appendClaim(data []byte, claim *model.Claim, intervalStart model.Time) []byte {
	data = append(append(data, claim.Fingerprint[:]...), claim.Trace.ID[:]...)
	offsetAndFlag := uint64(claim.Trace.Start-intervalStart) << 1
	if claim.IsComplete {
		offsetAndFlag |= 1
	}
	data = appendVarints(data, offsetAndFlag, claim.TraceCount, claim.ErrorCount, uint64(len(claim.Durations)))
	for _, bin := range claim.Durations {
		data = appendVarints(data, uint64(bin.Index), bin.Count)
	}
	return data
}

// readClaim reads the result of appendClaim. It reuses the array of claim.Durations.
func (d *decoder) readClaim(claim *model.Claim, intervalStart model.Time) {
	claim.Fingerprint, claim.Trace.ID = d.readID(), d.readID()
	offsetAndFlag := d.readVarint()
	claim.Trace.Start, claim.IsComplete = intervalStart+model.Time(offsetAndFlag>>1), offsetAndFlag&1 != 0
	claim.TraceCount, claim.ErrorCount = d.readVarint(), d.readVarint()
	claim.Durations = claim.Durations[:0]
	for binCount := d.readVarint(); binCount > 0 && d.err == nil; binCount-- {
		bin := model.HistogramBin{Index: model.BinIndex(d.readVarint()), Count: d.readVarint()}
		claim.Durations = append(claim.Durations, bin)
	}
}
