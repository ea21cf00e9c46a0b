package grpcserver

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

func convertFields(decoded []hpack.HeaderField) (fields requestFields) {
	for _, header := range decoded {
		var converted field
		converted.setName([]byte(header.Name))
		converted.setValue([]byte(header.Value))
		fields.addField(&converted)
	}
	return fields
}

func TestFieldDecoderFollowsTheTableOfAnEncoder(t *testing.T) {
	names := rapid.SampledFrom([]string{
		":method", ":path", "content-type", "grpc-encoding", "grpc-timeout", "authorization", "flowdedup-on-limit",
		"te", "user-agent", strings.Repeat("x", 200),
	})
	values := rapid.OneOf(rapid.String(), rapid.StringMatching("[0-9]{1,8}[um]"),
		rapid.SampledFrom([]string{"POST", "gzip", "/", strings.Repeat("a", 1000), strings.Repeat("\xff", 5000)}))
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		encoder, decoder := hpack.NewEncoder(&block), fieldDecoder{maxTableSize: headerTableSize}
		for range 20 {
			if rapid.IntRange(0, 9).Draw(t, "resize") == 9 {
				encoder.SetMaxDynamicTableSize(rapid.Uint32Range(0, headerTableSize).Draw(t, "tableSize"))
			}
			headers := make([]hpack.HeaderField, rapid.IntRange(1, 10).Draw(t, "fieldCount"))
			for index := range headers {
				headers[index] = hpack.HeaderField{
					Name: names.Draw(t, "name"), Value: values.Draw(t, "value"), Sensitive: index == 5,
				}
				require.NoError(t, encoder.WriteField(headers[index]))
			}
			var fields requestFields
			require.NoError(t, decoder.decodeBlock(block.Next(block.Len()), &fields))
			require.Equal(t, convertFields(headers), fields)
		}
	})
}

// FuzzFieldDecoder checks that hpack.Decoder accepts the same fields. It is stricter only about sizes of the table.
func FuzzFieldDecoder(f *testing.F) {
	for _, block := range []string{
		"\x83\x44\x01/\xbe", "\x80", "\xbe", "\x7e\x00", "\x40\x01", "\x00\x81\xff\x00", "\x83\x20", "\x3f\xe2\x1f",
		"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
	} {
		f.Add([]byte(block))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		var fields requestFields
		err := (&fieldDecoder{maxTableSize: headerTableSize}).decodeBlock(block, &fields)
		expected, expectedError := hpack.NewDecoder(headerTableSize, nil).DecodeFull(block)
		if err == nil {
			require.NoError(t, expectedError)
			require.Equal(t, convertFields(expected), fields)
		}
	})
}

func TestInputMayBeDividedAtAnyByte(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		var input bytes.Buffer
		recorder := &frameClient{Framer: http2.NewFramer(&input, nil), t: t}
		require.NoError(t, recorder.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, PadLength: 3, Priority: http2.PriorityParam{Weight: 1}, EndHeaders: true,
			BlockFragment: []byte("\x83\x04\x0a" + echoMethod + "\x0f\x10\x10" + grpcContentType),
		}))
		require.NoError(t, recorder.WriteDataPadded(1, true, []byte(framedMessage), make([]byte, 2)))
		require.NoError(t, recorder.WritePing(false, [8]byte([]byte("12345678"))))
		recorder.writeRequest(3, echoMethod, framedMessage, true)
		for _, value := range input.Bytes() {
			_, err := client.socket.Write([]byte{value})
			require.NoError(t, err)
			synctest.Wait()
		}
		client.requireEcho()
		client.requireFrames("PING 12345678")
		client.requireEcho()
	})
}

func TestOversizedHeadersFailTheirRequestAndThenTheConnection(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		// The first field enters the table, and each further byte repeats it.
		block := "\x40\x01x\x7f\x01" + strings.Repeat("y", 128) + strings.Repeat("\xbe", maxHeaderListSize/128)
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, EndHeaders: true, BlockFragment: []byte(block),
		}))
		client.requireFrames("HEADERS 200 3", "RST_STREAM NO_ERROR", "SETTINGS")
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte{0x83}}))
		for range maxHeaderBlockSize / maxFrameSize {
			require.NoError(t, client.WriteContinuation(3, false, bytes.Repeat([]byte{0x83}, maxFrameSize)))
		}
		client.requireFrames("GOAWAY PROTOCOL_ERROR", "EOF")
	})
}
