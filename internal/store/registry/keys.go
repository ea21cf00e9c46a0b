package registry

import (
	"encoding/binary"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// table is the first byte of a key. docs/formats/registry.md describes the keys and values.
type table byte

const (
	additionTable       table = 'a'
	bucketTable         table = 'b'
	countsTable         table = 'c'
	manifestTable       table = 'd'
	edgeTable           table = 'e'
	flowTable           table = 'f'
	grantTable          table = 'g'
	headerTable         table = 'h'
	indexTable          table = 'i'
	journalTable        table = 'j'
	lateMarkTable       table = 'k'
	lateTable           table = 'l'
	memberTable         table = 'm'
	pendingTable        table = 'n'
	sharerTable         table = 'o'
	partitionTable      table = 'p'
	queueTable          table = 'q'
	stagingTable        table = 'r'
	stateTable          table = 's'
	blockTable          table = 't'
	unresolvedTable     table = 'u'
	listTable           table = 'v'
	watchTable          table = 'w'
	segmentTable        table = 'x'
	parentTable         table = 'y'
	unfinishedPackTable table = 'P'
	firstRecordTable    table = 'F'
	lateSumTable        table = 'z'
	archiveWorkTable    table = 'A'
	archiveCountTable   table = 'B'
	searchTable         table = 'S'
	keptLabelTable      table = 'K'
	pinnedLateTable     table = 'L'
	ruleCountsTable     table = 'R'
	ruleSecondTable     table = 'Q'
	relocationTable     table = 'M'
	trafficTable        table = 'T'
)

const (
	integerSize   = 8
	idSize        = len(model.TraceID{})
	recordKeySize = integerSize + idSize
	traceKeySize  = integerSize + idSize
	memberSize    = recordKeySize + traceKeySize
)

// key builds a key whose byte order equals the order of its fields. Like append, its methods may
// modify the receiver's array.
type key []byte

func newKey(t table) key { return append(make(key, 0, 1+memberSize), byte(t)) }

func (k key) addInteger(value uint64) key { return binary.BigEndian.AppendUint64(k, value) }

func (k key) addTime(t model.Time) key { return k.addInteger(uint64(max(t, 0))) }

func (k key) addID(id [idSize]byte) key { return append(k, id[:]...) }

func (k key) addRecord(record RecordKey) key {
	return k.addTime(record.Bucket).addID(record.Fingerprint)
}

func (k key) addTrace(trace model.TraceKey) key { return k.addTime(trace.Start).addID(trace.ID) }

// getEnd returns the upper bound of the keys that start with k.
func (k key) getEnd() key { return consensus.GetPrefixEnd(k) }
