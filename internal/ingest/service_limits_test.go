package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/ingest/usage"
	"flowdedup/internal/otlp/summary"
)

func TestRequestOfALimitedServiceIsRefusedWhateverItsHeaders(t *testing.T) {
	config := Config{
		FindRejections: func(int, *summary.Batch) usage.Rejection {
			return usage.Rejection{Services: map[string]bool{"": true}, Reasons: []string{"the service is limited"}}
		},
		RecordRejection: func(usage.Rejection) {},
		RecordRefusal:   func() { t.Error("a limit must not mark the records of other services") },
	}
	runForEachProtocol(t, config, func(t *testing.T, f *fixture) {
		f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 503, "the service is limited")
		require.Empty(t, f.ListObsoleteClients())
		f.client.Headers = map[string]string{"Flowdedup-On-Limit": "reject"}
		f.client.Send(t, "identity", encodeRequest(0)).RequireStatus(t, codes.Unavailable, 503, "the service is limited")
		require.Equal(t, []string{"127.0.0.1"}, f.ListObsoleteClients())
		require.Empty(t, f.calls)
	})
}

func TestObsoleteClientsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var receiver Receiver
		for number := range 100 {
			receiver.obsoleteClients.addClient(fmt.Sprintf("host%d:1", number))
		}
		time.Sleep(obsoleteClientExpiry)
		require.Len(t, receiver.ListObsoleteClients(), maxObsoleteClients)
		receiver.obsoleteClients.addClient("host3:2")
		time.Sleep(time.Second)
		require.Equal(t, []string{"host3"}, receiver.ListObsoleteClients())
	})
}
