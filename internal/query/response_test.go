package query

import (
	"context"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/readbudget"
)

// pipeWriter is an http.ResponseWriter whose writes wait for the client.
type pipeWriter struct {
	*httptest.ResponseRecorder
	net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.Conn.Write(data) }

// startDownload sends 20 MiB, with a reservation of 40 bytes, to a client that reads bytesPerSecond.
func startDownload(t *testing.T, pool *readbudget.Pool, bytesPerSecond int64) <-chan error {
	server, client := net.Pipe()
	go func() {
		for err := error(nil); err == nil; {
			time.Sleep(10 * time.Millisecond)
			_, err = io.CopyN(io.Discard, client, bytesPerSecond/100)
		}
	}()
	result := make(chan error, 1)
	go func() {
		defer server.Close()
		account := pool.OpenAccount()
		defer account.Close()
		ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
		defer cancel()
		err := account.Reserve(ctx, 40)
		if err == nil {
			output := newResponseStream(pipeWriter{httptest.NewRecorder(), server}, nil, pool)
			output.account = account
			err = output.sendBytes(make([]byte, 20<<20))
		}
		result <- err
	}()
	synctest.Wait()
	return result
}

func TestSlowDownloadsDoNotBlockOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		const slowRate, fastRate = 200 << 10, 5 << 20
		pool := readbudget.NewPool(100)
		first, second := startDownload(t, pool, slowRate), startDownload(t, pool, slowRate)
		require.NoError(t, <-startDownload(t, pool, fastRate))

		third := startDownload(t, pool, slowRate)
		fast := startDownload(t, pool, fastRate)
		require.Error(t, <-third, "a slow download beyond the capacity must yield")
		next := startDownload(t, pool, fastRate)
		for _, result := range []<-chan error{fast, next, first, second} {
			require.NoError(t, <-result)
		}
	})
}
