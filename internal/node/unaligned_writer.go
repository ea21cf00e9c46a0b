package node

import (
	"net/http"
	"strings"
)

// maxUnalignedSize lets a piece and the response's header fit in the smallest record of crypto/tls.
const maxUnalignedSize = 640

// unalignedWriter ends each TLS record of an NDJSON body inside a line, so that no incomplete body parses. nginx takes
// the reset of a TLS connection for a regular end.
type unalignedWriter struct {
	http.ResponseWriter
	// withheld is the end of the body so far.
	withheld []byte
}

func (w *unalignedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *unalignedWriter) Write(data []byte) (int, error) {
	if !strings.Contains(w.Header().Get("Content-Type"), "ndjson") {
		return w.ResponseWriter.Write(data)
	}
	for w.withheld = append(w.withheld, data...); ; {
		end := min(len(w.withheld)-1, maxUnalignedSize)
		for end > 0 && (w.withheld[end-1] == '\n' || w.withheld[end] == '\n') {
			end--
		}
		if end <= 0 {
			return len(data), nil
		}
		if _, err := w.ResponseWriter.Write(w.withheld[:end]); err != nil {
			return 0, err
		}
		if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
			return 0, err
		}
		w.withheld = w.withheld[end:]
	}
}

// serveUnaligned runs handler for an HTTP/1.0 request over TLS.
func serveUnaligned(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	unaligned := &unalignedWriter{ResponseWriter: writer}
	if handler.ServeHTTP(unaligned, request); len(unaligned.withheld) > 0 {
		_, _ = writer.Write(unaligned.withheld) // The caller's Flush reports a failure.
	}
}
