package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// maxConcurrentBands limits the bands of one read that are in progress.
const maxConcurrentBands = 8

// Each repeated call beyond maxPromptRetryCalls adds up to backoffPerCall to the delay of its round.
const (
	maxPromptRetryCalls = 8
	backoffPerCall      = 200 * time.Millisecond
	maxBackoff          = 30 * time.Second
)

// planIndexReads divides a read into parts that together fill result. The parts of one list run in order,
// because a stream that blocks one step also blocks the later ones.
//
// In a large cluster, each part is one band of partitions in one frontier step, and has the band's cells.
// Other nodes ask for the same cells, so a relay reads each once for all of them. Replays use them too,
// because after the loss of a zone most nodes would otherwise connect to all others.
func (s *Service) planIndexReads(
	current *state.State, first, last model.Epoch, partitions []model.Partition, result *Indexes,
) [][]*indexRead {
	grid := state.NewRelayGrid(current)
	if grid == nil {
		return [][]*indexRead{{s.newIndexRead(current, first, last, partitions, result)}}
	}
	var bands [][]*indexRead
	for start, end := 0, 0; start < len(partitions); start = end {
		cells := grid.ListCells(partitions[start])
		for end < len(partitions) && cells[0].HasPartition(partitions[end]) {
			end++
		}
		relays := map[state.RelayCell][]model.NodeID{}
		for _, cell := range cells {
			relays[cell] = grid.ListRelays(cell)
		}
		var reads []*indexRead
		for from := first; from <= last; from = current.GetStepEnd(from) + 1 {
			read := s.newIndexRead(current, from, min(current.GetStepEnd(from), last), partitions[start:end], result)
			read.partitionOffset, read.relays = start, relays
			reads = append(reads, read)
		}
		bands = append(bands, reads)
	}
	return bands
}

// readFromRelays asks each cell's relays until one answers. The streams that no relay provides stay pending.
func (s *Service) readFromRelays(ctx context.Context, state *state.State, read *indexRead) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for cell, relays := range read.relays {
		request := &relayRequest{
			Key:        relayKey{cell, read.request.First, read.request.Last, read.request.RulesVersion},
			Partitions: read.request.Partitions,
		}
		callRelay := func(ctx context.Context, peer transport.Peer) error {
			return read.addResponse(relayRunsMethod.Call(ctx, s.config.Transport, peer, request))
		}
		calls.Go(func() {
			readTime := state.GetRelayReadTime(cell, read.request.Last, s.config.Process.Node)
			_ = host.Sleep(ctx, readTime.Sub(s.config.Catalog.GetTime())) // The call reports the end of ctx.
			s.callRelays(ctx, state, relays, callRelay)
		})
	}
}

// callRelays runs call for each of relays that has not failed recently, until it succeeds.
func (s *Service) callRelays(
	ctx context.Context, state *state.State, relays []model.NodeID, call func(context.Context, transport.Peer) error,
) {
	startTime := time.Now()
	for _, relay := range relays {
		switch {
		case s.failedHolders.hasFailedWithin(relay, failurePenalty):
		case time.Since(startTime) >= relayTimeout:
			s.failedHolders.addFailure(relay) // The previous relay has waited for a holder, as this one would.
		case s.callHolder(ctx, state, relay, minReadTimeout, call) == nil:
			return
		}
	}
}

// drawRetryBackoff returns an additional delay before read calls holderCount nodes again. Without it, every node of a
// large cluster would poll every stopped stream, and leave no CPU time for the metadata leader that must seal them
// (journal/idle-cost.md).
func drawRetryBackoff(read streamRead, holderCount int) time.Duration {
	if step, isIndexRead := read.(*indexRead); !isIndexRead || step.relays == nil && step.cell == nil {
		return 0
	}
	return rand.N(1 + min(time.Duration(max(holderCount-maxPromptRetryCalls, 0))*backoffPerCall, maxBackoff))
}
