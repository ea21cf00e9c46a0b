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

// Message is a frame as one node receives it: Header, followed by Record. Both are immutable.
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
	message := Message{Record: frame.record, sourceGeneration: frame.dictionary.GetGeneration(), target: target}
	header := target.appendTo(append(make([]byte, 0, headerSize+idSize*len(frame.entries)), Version))[:headerSize]
	var definitions []byte
	for _, entry := range frame.entries {
		id := columns.Inline
		if int(entry.id) < len(ids) {
			id = ids[entry.id]
		}
		header = binary.LittleEndian.AppendUint16(header, uint16(id))
		if id == columns.Inline {
			message.definedIDs = append(message.definedIDs, entry.id)
			definitions = protowire.AppendBytes(append(definitions, byte(entry.role)), frame.dictionary.GetDefinition(entry.id))
		}
	}
	if len(definitions) > 0 {
		definitions = s2.Encode(nil, definitions)
	}
	binary.LittleEndian.PutUint32(header[requestSizeOffset:], uint32(frame.requestSize))
	binary.LittleEndian.PutUint16(header[entryCountOffset:], uint16(len(frame.entries)))
	binary.LittleEndian.PutUint32(header[definitionsSizeOffset:], uint32(len(definitions)))
	header = append(header, definitions...)
	message.Header = header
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
