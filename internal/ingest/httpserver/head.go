package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxHeadSize bounds a request's head, and each other line of its framing.
const maxHeadSize = 20 << 10

var (
	errHeadTooLarge = fmt.Errorf("the request's head, or a line of its chunked body, exceeds %d bytes", maxHeadSize)
	lengthPattern   = regexp.MustCompile(`(?i)\ncontent-length:[ \t]*([0-9]+)[ \t]*\r?\n`)
)

// lineBuffer collects lines that the input can divide at any byte.
type lineBuffer struct {
	partial []byte
	// lineSize counts the bytes of the current line other than CR.
	lineSize int
}

// takeLines consumes *input up to the end of the next line, or of the next empty one if isBlock. It returns all that it
// has consumed for them, or nil if they are incomplete.
func (b *lineBuffer) takeLines(input *[]byte, isBlock bool) ([]byte, error) {
	size, isComplete := 0, false
	for size < len(*input) && !isComplete {
		line, _, hasEnd := bytes.Cut((*input)[size:], []byte{'\n'})
		size += len(line)
		b.lineSize += len(bytes.TrimSuffix(line, []byte{'\r'}))
		if hasEnd {
			size++
			isComplete, b.lineSize = !isBlock || b.lineSize == 0, 0
		}
	}
	lines := (*input)[:size]
	*input = (*input)[size:]
	if len(b.partial)+size > maxHeadSize {
		return nil, errHeadTooLarge
	}
	if !isComplete || b.partial != nil {
		b.partial = append(b.partial, lines...)
		lines = nil
	}
	if isComplete && lines == nil {
		lines, b.partial = b.partial, nil
	}
	return lines, nil
}

// head is a parsed request head, which serves all that differ from it only in the digits of their Content-Length.
type head struct {
	// prefix and suffix surround those digits. Without them, suffix is nil.
	prefix, suffix []byte
	request        *http.Request
	// bodySize is that of the latest request.
	bodySize int64
	// route, unless nil, serves the request in place of the Handler.
	route                                     http.Handler
	expectsContinue, closesConnection, isHEAD bool
}

// matchText reports whether h serves text, and then sets bodySize. The comparison takes constant time, because a proxy
// can send the tokens of several clients on one connection.
func (h *head) matchText(text []byte) bool {
	digitCount := len(text) - len(h.prefix) - len(h.suffix)
	if h.request == nil || digitCount < 0 || (digitCount == 0) != (h.suffix == nil) {
		return false
	}
	digits, suffix := text[len(h.prefix):][:digitCount], text[len(text)-len(h.suffix):]
	if subtle.ConstantTimeCompare(text[:len(h.prefix)], h.prefix)&subtle.ConstantTimeCompare(suffix, h.suffix) == 0 {
		return false
	}
	if h.suffix == nil {
		return true
	}
	size, err := strconv.ParseUint(string(digits), 10, 63)
	h.bodySize = int64(size)
	return err == nil
}

func parseHead(text []byte) (head, error) {
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(text), len(text)))
	lowercase := bytes.ToLower(text)
	if err == nil {
		err = cmp.Or(checkRequest(request, lowercase), checkFraming(request, lowercase))
	}
	if err != nil {
		return head{}, err
	}
	request.Body = http.NoBody
	parsed := head{
		prefix: bytes.Clone(text), request: request, bodySize: request.ContentLength,
		expectsContinue:  strings.EqualFold(request.Header.Get("Expect"), "100-continue") && request.ProtoMinor > 0,
		closesConnection: request.Close || request.ProtoMinor == 0, isHEAD: request.Method == http.MethodHead,
	}
	if request.Method == http.MethodOptions && request.RequestURI == "*" { // Load balancers check a server with that.
		parsed.route = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	}
	isSoleLength := bytes.Count(lowercase, []byte("\ncontent-length")) == 1 // net/http merges equal lengths.
	if match := lengthPattern.FindSubmatchIndex(text); match != nil && isSoleLength {
		parsed.prefix, parsed.suffix = parsed.prefix[:match[2]], parsed.prefix[match[3]:]
	}
	return parsed, nil
}

// checkRequest has the checks that http.Server adds to http.ReadRequest, which keep a proxy's framing equal to ours.
func checkRequest(request *http.Request, lowercaseHead []byte) error {
	if request.ProtoMajor != 1 {
		return fmt.Errorf("this port serves HTTP/1.1, not %s", request.Proto)
	}
	lacksHost := request.ProtoMinor > 0 && !bytes.Contains(lowercaseHead, []byte("\nhost:"))
	if lacksHost || !httpguts.ValidHostHeader(request.Host) {
		return errors.New("the Host header is missing or invalid")
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return fmt.Errorf("the header name %.40q is invalid", name)
		}
	}
	return nil
}

// checkFraming refuses the heads of RFC 9112, section 6.1, of which http.ReadRequest ignores and deletes one field.
func checkFraming(request *http.Request, lowercaseHead []byte) error {
	switch {
	case !bytes.Contains(lowercaseHead, []byte("\ntransfer-encoding:")):
	case request.ProtoMinor == 0:
		return errors.New("an HTTP/1.0 request must not have a Transfer-Encoding")
	case bytes.Contains(lowercaseHead, []byte("\ncontent-length:")):
		return errors.New("the request has both a Transfer-Encoding and a Content-Length")
	}
	return nil
}
