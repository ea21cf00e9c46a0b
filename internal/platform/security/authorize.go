package security

import (
	"crypto/subtle"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/httperror"
)

// denialError is the error of a request without right.
type denialError struct {
	right           credential.Right
	isAuthenticated bool
}

func (e denialError) Error() string {
	if e.isAuthenticated {
		return "the credential lacks the " + string(e.right) + " right"
	}
	return "the request requires a valid token or client certificate with the " + string(e.right) + " right"
}

func (e denialError) GRPCStatus() *status.Status {
	if e.isAuthenticated {
		return status.New(codes.PermissionDenied, e.Error())
	}
	return status.New(codes.Unauthenticated, e.Error())
}

// Grant caches the last successful authorization of one connection, for one right. The zero value is empty.
type Grant struct {
	// generation is that of the snapshot.
	generation    uint64
	authorization string
	// The Grant ends at refreshTime, or at the wall-clock time expiry unless that is zero.
	refreshTime, expiry time.Time
}

func (g *Grant) isValid(current *snapshot, authorization string) bool {
	now := time.Now()
	return g.generation == current.generation && now.Before(g.refreshTime) &&
		(g.expiry.IsZero() || now.Before(g.expiry)) &&
		subtle.ConstantTimeCompare([]byte(g.authorization), []byte(authorization)) == 1
}

// Authorize returns nil if the bearer token in the header value authorization, or the client certificate in state,
// has right. An error has the gRPC status UNAUTHENTICATED or PERMISSION_DENIED. grant belongs to the connection.
func (g *Guard) Authorize(
	right credential.Right, authorization string, state *tls.ConnectionState, grant *Grant,
) error {
	current := g.current.Load()
	if grant.isValid(current, authorization) {
		return nil
	}
	tokenRights, isTokenKnown := current.getTokenRights(authorization)
	subjectRights, isSubjectKnown := current.getSubjectRights(state)
	var expiry time.Time
	if isSubjectKnown {
		g.clientExpiries.recordUse(state.PeerCertificates[0])
		expiry = state.PeerCertificates[0].NotAfter
	}
	if slices.Contains(tokenRights, right) || slices.Contains(subjectRights, right) {
		*grant = Grant{current.generation, authorization, time.Now().Add(useRefreshInterval), expiry}
		return nil
	}
	g.deniedRequests.WithLabelValues(string(right)).Inc()
	return denialError{right: right, isAuthenticated: isTokenKnown || isSubjectKnown}
}

// getTokenRights compares hashes, so its duration reveals nothing about a valid token.
func (s *snapshot) getTokenRights(authorization string) (rights []credential.Right, isKnown bool) {
	if token := parseBearerToken(authorization); token != "" {
		rights, isKnown = s.tokenRights[credential.HashToken(token)]
	}
	return rights, isKnown
}

// parseBearerToken returns "" for another scheme.
func parseBearerToken(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// getAuthorization also accepts a token as the password of Basic authentication, for which browsers prompt.
func getAuthorization(request *http.Request) string {
	if _, password, isBasic := request.BasicAuth(); isBasic {
		return "Bearer " + password
	}
	return request.Header.Get("Authorization")
}

// GetClientName returns the names under which the clients file has the token and the certificate of request, separated
// by commas.
func (g *Guard) GetClientName(request *http.Request) string {
	current := g.current.Load()
	names := current.tokenClients[credential.HashToken(parseBearerToken(getAuthorization(request)))]
	if _, isKnown := current.getSubjectRights(request.TLS); isKnown {
		names = slices.Concat(names, current.subjectClients[request.TLS.PeerCertificates[0].Subject.CommonName])
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ",")
}

func (s *snapshot) getSubjectRights(state *tls.ConnectionState) (rights []credential.Right, isKnown bool) {
	if state != nil && s.hasTrustedRoot(state.VerifiedChains) && time.Now().Before(state.PeerCertificates[0].NotAfter) {
		rights, isKnown = s.subjectRights[state.PeerCertificates[0].Subject.CommonName]
	}
	return rights, isKnown
}

// RequireRight passes only the requests with right to next.
func (g *Guard) RequireRight(right credential.Right, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch err := g.Authorize(right, getAuthorization(request), request.TLS, new(Grant)); status.Code(err) {
		case codes.OK:
			next.ServeHTTP(writer, request)
		case codes.PermissionDenied:
			httperror.Write(writer, http.StatusForbidden, err.Error())
		default:
			writer.Header().Add("WWW-Authenticate", `Basic realm="flowdedup: enter a token as the password"`)
			writer.Header().Add("WWW-Authenticate", `Bearer realm="flowdedup"`)
			httperror.Write(writer, http.StatusUnauthorized, err.Error())
		}
	})
}
