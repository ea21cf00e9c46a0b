package otlp_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/columns"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // encoder calls nest deeply
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
)

// The encoder of format version 5 has written these for encodeVersion5Request.
const (
	version5Record = `
AAAAAAhGMDBWDgAaAAAFBAUFAAAAAAFAAAIAAQACJQADAAAAA2ECAwABAARhAgMAAAAFYQIDAAMABmkCAgADBQYhAAMAAgQGYQIDAAIDBmECAwABAgZh
AgAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAACAAAAAAAAAAAAAAAAAAAAAwAAAAAAAAAAAAAAAAAAAAIAAAAAAAAAAwAAAAAAAAAEAAAAAAAA
AAUAAAAAAAAAAQAA3wFYAgAAAALU/v///1gCqP3///+OAVgCfPz///+QAVgCUPv///+SAV8JAAAAAAABigFYAtT+////WAKo/f///44BWAJ8/P///5AB
WAJQ+////5IBfOC7UPnAAAB84LtQ+cDjCXAKGAoWCgxzZXJ2aWNlLm5hbWUSBgoEc2hvcAoQADYBAAwBEggACQAgASoEbmFtZTkAAQAQAQAAQQABALAC
AABKCwoCaWQSBQoDMDAwSgsKBXNob3J0EgIKAEqOAQoEbG9uZxKFAQqCAXkVAHkgBAoCeHiHAQqEEYwVAHMweXkFCgN4eHiIAQqFARUAeQGAKAYKBHh4
eHiJAQqGMSAVAHUQeXkCCgBROhkAKwE=`
	version5Definitions = `
AAAAAAQABAAFAAIAAwCFA8QaChgKFgoMc2VydmljZS5uYW1lEgYKBHNob3AA8gEEAAACAAEAFAADACMABAAsAAoQADoBAAQSCBEQBCoEAT4AOREPAEEN
CKwASgsKAmlkEgUKAzNlN0oMCgVzaG9ydBIDCgF4So8BCgRsb25nEoYBCoMBeREBFQByBHQHPvMAKAYDPgAHCUsACAlW+v8AECMjI0oJEQAsAEqIAAoE
bG9uZxIA`
)

func encodeVersion5Request() []byte {
	var spans []byte
	for index := range uint64(5) {
		spans = append(spans, EncodeSpan(1+index/2, 1+index, EncodeString(5, "name"), EncodeFixed64(7, 1<<40+index*300),
			EncodeFixed64(8, 1<<41), EncodeAttribute(9, "id", EncodeString(1, fmt.Sprintf("%03x", index*999))),
			EncodeAttribute(9, "short", EncodeString(1, strings.Repeat("x", int(index)))),
			EncodeAttribute(9, "long", EncodeString(1, strings.Repeat("y", 130+int(index)))))...)
	}
	return slices.Concat(EncodeRequest(spans), EncodeRequest(spans))
}

func TestRecordOfFormatVersion5IsRead(t *testing.T) {
	record, err := base64.StdEncoding.DecodeString(version5Record)
	require.NoError(t, err)
	definitions, err := base64.StdEncoding.DecodeString(version5Definitions)
	require.NoError(t, err)
	entries, err := columns.DecodeDefinitions(new([]byte), definitions)
	require.NoError(t, err)
	log := newColumnLog(newRules("long"))
	for index, entry := range entries {
		log.entries[columns.Listing(definitions).GetID(index)] = entry
	}
	log.checkRecord(t, encodeVersion5Request(), record)
	require.Len(t, new(columns.EntrySet).AppendMissing(nil, record), len(entries))
}

// A release of format version 5 adds the size of a ValueSlot to a length of one byte.
func TestEncoderOfFormatVersion5PutsNoLongValueInAValueSlot(t *testing.T) {
	log := newColumnLog(model.EpochRules{Current: new(model.IdentityRules), IsVersion5: true})
	var reader columns.Reader
	for size := 100; size < 150; size++ {
		request := encodeNames(0, 1, 1, EncodeAttribute(9, "key", EncodeString(1, strings.Repeat("x", size))))
		record, _ := log.checkRequest(t, request)
		require.Less(t, record[3], byte(0x80), "the generation has the flag of version 6")
		require.NoError(t, reader.DecodeRecord(record))
		for part := range template.Definition(log.entries[reader.GetID(reader.Spans[0].Reference)]).IterateParts {
			require.False(t, part.Kind == template.ValueSlot && size+9 > 127, size)
		}
	}
	require.NotEqual(t, columns.Inline, reader.GetID(reader.Spans[0].Reference))
	require.False(t, log.dictionary.HasRules(model.EpochRules{Current: log.rules.Current}))
}
