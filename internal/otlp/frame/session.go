package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/columns"
)

// ErrSeveralNodes means that the frames of a Session reach several processes, as behind a proxy.
var ErrSeveralNodes = errors.New("the receipts of one connection come from several nodes")

// Session remembers the IDs that one node has assigned to the entries of one Encoder. The zero value is ready, and safe
// for concurrent use.
type Session struct {
	mutex sync.Mutex
	// process is that of the first receipt.
	process uint64
	// ids maps the IDs of the encoder's dictionary with sourceGeneration to those of target, or to columns.Inline.
	ids              []columns.EntryID
	sourceGeneration uint32
	target           dictionaryID
}

// Message is a frame as one node receives it: Header, followed by Record, which is the body of the record. Both are
// immutable.
type Message struct {
	Header, Record []byte

	sourceGeneration uint32
	target           dictionaryID
	// definedIDs lists the entries whose definitions Header has.
	definedIDs []columns.EntryID
}

// BuildMessage defines the entries of frame that the node has not confirmed.
func (s *Session) BuildMessage(frame *Frame) Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if frame.dictionary.GetGeneration() != s.sourceGeneration {
		return BuildCompleteMessage(frame)
	}
	return buildMessage(frame, s.target, s.ids)
}

// BuildCompleteMessage defines all entries of frame, so no node answers with ErrUnknownDictionary.
func BuildCompleteMessage(frame *Frame) Message { return buildMessage(frame, dictionaryID{}, nil) }

func buildMessage(frame *Frame, target dictionaryID, ids []columns.EntryID) Message {
	message := Message{Record: frame.body, sourceGeneration: frame.dictionary.GetGeneration(), target: target}
	targetIDs := make([]columns.EntryID, len(frame.entries))
	var definitions []byte
	for index, entry := range frame.entries {
		if int(entry.id) < len(ids) {
			targetIDs[index] = ids[entry.id]
		}
		if targetIDs[index] == columns.Inline && entry.id != columns.Inline {
			targetIDs[index], message.definedIDs = columns.Undefined, append(message.definedIDs, entry.id)
			definitions = protowire.AppendBytes(append(definitions, byte(entry.role)), frame.dictionary.GetDefinition(entry.id))
		}
	}
	if len(definitions) > 0 {
		definitions = s2.Encode(nil, definitions)
	}
	header := append(make([]byte, 0, headerSize+len(definitions)+columns.GetListingSize(len(targetIDs))), Version)
	header = binary.LittleEndian.AppendUint64(header, target.process)
	header = binary.LittleEndian.AppendUint32(header, uint32(frame.requestSize))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(definitions)))
	message.Header = columns.AppendRecordListing(append(header, definitions...), target.generation, targetIDs)
	return message
}

// DiscardIDs follows ErrUnknownDictionary for message.
func (s *Session) DiscardIDs(message Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.target == message.target {
		s.target, s.ids = dictionaryID{}, nil
	}
}

// AddReceipt takes the node's receipt for message. After an error, the session is of no use.
func (s *Session) AddReceipt(message Message, receipt []byte) error {
	if expectedSize := dictionaryIDSize + idSize*len(message.definedIDs); len(receipt) != expectedSize {
		return fmt.Errorf("the receipt has %d bytes, expected %d", len(receipt), expectedSize)
	}
	target := decodeDictionaryID(receipt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != 0 && target.process != s.process {
		return ErrSeveralNodes
	}
	s.process = target.process
	// Receipts arrive in any order, and those for an earlier dictionary of either side are useless.
	if message.sourceGeneration < s.sourceGeneration || target.generation < s.target.generation {
		return nil
	}
	if message.sourceGeneration != s.sourceGeneration || target != s.target {
		s.sourceGeneration, s.target, s.ids = message.sourceGeneration, target, nil
	}
	for index, id := range message.definedIDs {
		if addedCount := int(id) + 1 - len(s.ids); addedCount > 0 {
			s.ids = append(s.ids, make([]columns.EntryID, addedCount)...)
		}
		s.ids[id] = decodeEntryID(receipt[dictionaryIDSize:], index)
	}
	return nil
}
