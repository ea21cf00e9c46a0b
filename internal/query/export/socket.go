package export

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A socket is replaced once it has had only failures for maxSocketFailureTime, and more of them than one round causes.
const (
	maxSocketFailureTime = 2 * time.Second
	maxSocketFailures    = 2 * attemptsPerRound
)

// socket is a connection to the backend.
type socket struct {
	net.Conn
	// isReplaced is true once sendRequest has closed the socket.
	isReplaced atomic.Bool

	mutex sync.Mutex
	// failureCount counts the failures since the last success, of which the first was at failingSince.
	failureCount int
	failingSince time.Time
}

// unwrapSocket returns the socket of an HTTP connection.
func unwrapSocket(connection net.Conn) *socket {
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		connection = secured.NetConn()
	}
	dialed, _ := connection.(*socket)
	return dialed
}

// recordResult reports whether s is to be replaced.
func (s *socket) recordResult(isSuccess bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSuccess {
		s.failureCount = 0
		return false
	}
	if s.failureCount++; s.failureCount == 1 {
		s.failingSince = time.Now()
	}
	return s.failureCount >= maxSocketFailures && time.Since(s.failingSince) >= maxSocketFailureTime
}
