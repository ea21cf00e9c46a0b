//go:build simulation

package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	cardNumber = "4111111111111111"
	// An erasure selects erasedUser, and must not affect keptUser.
	erasedUser, keptUser = "erased", "kept"
	personalSendInterval = 300 * time.Millisecond
)

// personalTrace is an acknowledged trace of one span. Its name is unique, so it is stored.
type personalTrace struct {
	id model.TraceID
	// secret is an attribute value that no other trace has.
	user, secret string
	// isErased is true if the trace was acknowledged before the erasure of its user was requested.
	isErased bool
}

// runPersonalData checks masking in the nodes, an erasure and search under the faults of the mixed schedule.
func runPersonalData(_ uint64, logger *slog.Logger) {
	parameters := drawScenario()
	parameters.Retention = 0
	logger.Info("scenario", "cluster", fmt.Sprintf("%+v", parameters))
	c := startCluster(parameters, logger)
	go c.watchInvariants()
	waitUntil(progressTimeout, c.checkHealth)
	waitUntil(progressTimeout, func() error {
		_, err := c.drawClient().ChangeConfig(context.Background(), api.ConfigChange{Mask: new(api.MaskCardNumbers)})
		return err
	})
	time.Sleep(3 * time.Second) // Every node receives the setting.
	traces := c.sendAndEraseDuringFaults()
	waitUntil(progressTimeout, c.checkHealth)
	for _, trace := range traces {
		waitUntil(progressTimeout, func() error { return c.checkPersonalTrace(trace) })
	}
	for _, user := range []string{erasedUser, keptUser} {
		waitUntil(progressTimeout, func() error { return c.checkUserSearch(user, traces) })
	}
	// A quarantined store keeps an erasure running until an operator deletes it.
	hasQuarantine := func(s *server) bool { return slices.ContainsFunc(s.ListFiles(), isQuarantined) }
	if !slices.ContainsFunc(c.listMembers(), hasQuarantine) {
		waitUntil(progressTimeout, c.checkErasureIsComplete)
		for _, trace := range traces {
			if trace.isErased {
				c.requireAbsenceFromDisks(trace.secret)
			}
		}
	}
	logger.Info("passed", "traces", len(traces))
}

// sendAndEraseDuringFaults returns the acknowledged traces, once the faults have ended and the erasure is confirmed.
func (c *cluster) sendAndEraseDuringFaults() (traces []*personalTrace) {
	var tasks sync.WaitGroup
	tasks.Go(c.injectFaults)
	tasks.Go(func() {
		time.Sleep(rand.N(loadDuration))
		for _, trace := range traces {
			trace.isErased = trace.user == erasedUser
		}
		waitUntil(progressTimeout+maxFaultDuration, func() error {
			_, err := c.drawClient().AddErasure(context.Background(), api.ErasureRequest{Where: formatUserFilter(erasedUser)})
			return err
		})
		c.logger.Info("the erasure is confirmed")
	})
	for index := range loadDuration / personalSendInterval {
		time.Sleep(personalSendInterval)
		tasks.Go(func() {
			trace := &personalTrace{user: drawElement(erasedUser, keptUser), secret: cryptorand.Text()}
			_, _ = cryptorand.Read(trace.id[:]) // It never fails.
			if c.sendPersonalTrace(trace) == nil {
				traces = append(traces, trace)
			}
		})
		if index%10 == 0 {
			c.requireAbsenceFromDisks(cardNumber)
		}
	}
	tasks.Wait()
	return traces
}

func formatUserFilter(user string) string { return fmt.Sprintf("{ span.user.id = %q }", user) }

func (c *cluster) sendPersonalTrace(trace *personalTrace) error {
	request := ptrace.NewTraces()
	resource := request.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(trace.id))
	span.SetSpanID(pcommon.SpanID{1})
	name := make([]byte, 8)
	for index := range name {
		name[index] = 'g' + rand.N[byte](20)
	}
	span.SetName(string(name))
	span.Attributes().PutStr("user.id", trace.user)
	span.Attributes().PutStr("secret", trace.secret)
	span.Attributes().PutStr("payment", "card "+cardNumber)
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(request)
	if err != nil {
		failRun("encode trace %s: %v", trace.id, err)
	}
	target := drawElement(c.listMembers()...)
	c.announceRequest()
	_, err = localcluster.PostTraces(context.Background(), target.client.HTTPClient.Do, target.addresses.OTLPHTTP, body)
	c.logger.Debug("attempt", "target", target.id, "trace", trace.id, "secret", trace.secret, "error", err)
	return err
}

// checkPersonalTrace returns an error while trace cannot be read. Wrong content fails the run.
func (c *cluster) checkPersonalTrace(trace *personalTrace) error {
	content, err := c.drawClient().GetTrace(context.Background(), trace.id, nil)
	if err != nil {
		return fmt.Errorf("read trace %s: %w", trace.id, err)
	}
	hasSecret := bytes.Contains(content, []byte(trace.secret))
	if bytes.Contains(content, []byte(cardNumber)) || trace.isErased && hasSecret || trace.user == keptUser && !hasSecret {
		failRun("personal data: trace %+v is read as %s", *trace, content)
	}
	return nil
}

// checkUserSearch returns an error if the search fails. It must find every trace of keptUser, and no erased one.
func (c *cluster) checkUserSearch(user string, traces []*personalTrace) error {
	isFound := map[model.TraceID]bool{}
	for parameters := (url.Values{"q": {formatUserFilter(user)}, "limit": {"20"}}); ; {
		page, err := c.drawClient().SearchTraces(context.Background(), parameters)
		if err != nil {
			return err
		}
		for _, found := range page.Traces {
			isFound[found.TraceID] = true
		}
		if page.Next == "" {
			break
		}
		parameters.Set("after", page.Next)
	}
	for _, trace := range traces {
		mayBeFound := trace.user == user && !trace.isErased
		if isFound[trace.id] && !mayBeFound || !isFound[trace.id] && mayBeFound && user == keptUser {
			failRun("search: for the user %q, the presence of trace %+v is %t", user, *trace, isFound[trace.id])
		}
	}
	return nil
}

func (c *cluster) checkErasureIsComplete() error {
	list, err := c.drawClient().ListErasures(context.Background())
	if err == nil && (len(list.Erasures) == 0 || !list.IsComplete) {
		return fmt.Errorf("the erasure is not complete: %+v", list.Erasures)
	}
	return err
}

// requireAbsenceFromDisks searches the members' synced files. It finds no value that compression has changed.
func (c *cluster) requireAbsenceFromDisks(values ...string) {
	for _, s := range c.listMembers() {
		synced := s.CloneSyncedFiles()
		for _, file := range s.ListFiles() {
			content, _ := host.ReadFile(synced, file.Path) // A file whose directory entry is unsynced is absent.
			for _, value := range values {
				if bytes.Contains(content, []byte(value)) {
					failRun("personal data: %s of %s has the value %q", file.Path, s.id, value)
				}
			}
		}
	}
}
