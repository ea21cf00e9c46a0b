package registry_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// benchmarkFlowCount is one shard's part of 40,000 flows.
const benchmarkFlowCount = 2500

// makeRandomReport is makeReport with uniformly distributed fingerprints and trace IDs.
func makeRandomReport(start model.Time) *model.Report {
	report := makeReport(start, benchmarkFlowCount, 0, 1)
	for index := range report.Claims {
		claim := &report.Claims[index]
		claim.Fingerprint = xxh3.Hash128(claim.Fingerprint[:]).Bytes()
		claim.Fingerprint[0] = 0
		claim.Trace.ID = xxh3.Hash128Seed(claim.Trace.ID[:], uint64(start)).Bytes()
	}
	return report
}

func reportTimePerFlow(b *testing.B, unit string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkFlowCount), unit)
}

func BenchmarkSubmitReport(b *testing.B) {
	f := startFixture(b)
	f.getLeader()
	for start := origin; b.Loop(); start += interval {
		f.submitReport(makeRandomReport(start))
	}
	reportTimePerFlow(b, "ns/claim")
}

func BenchmarkStoreRepresentatives(b *testing.B) {
	f, data := startFixture(b), make([]byte, 2500)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:len(data)/3]) // It cannot fail.
	f.getLeader()
	for start := origin; b.Loop(); start += bucket {
		f.submitReport(makeRandomReport(start))
		f.storeClaims(data)
		f.sealBuckets(start + bucket)
	}
	reportTimePerFlow(b, "ns/record")
}

func BenchmarkVisitRecords(b *testing.B) {
	f := startFixture(b)
	f.submitReport(makeRandomReport(origin))
	f.storeClaims([]byte("spans"))
	f.sealBuckets(origin + bucket)
	query := registry.RecordQuery{Bucket: origin, Detail: registry.WithMembers}
	for b.Loop() {
		require.NoError(b, f.Client.VisitRecords(b.Context(), 0, query, func([]*registry.Record) error { return nil }))
	}
	reportTimePerFlow(b, "ns/record")
}

// BenchmarkRepeatedClaims submits reports of 125,000 known flows through Raft, with all replicas in this process.
func BenchmarkRepeatedClaims(b *testing.B) {
	const flowCount = 125_000
	f, report := startFixture(b), makeReport(origin, flowCount, 0, 1)
	f.getLeader()
	f.EditState(func(current *state.State) {
		members := map[model.NodeID]*state.Member{}
		for node, member := range current.Members {
			members[node] = &state.Member{Address: member.Address, MemoryBudget: 8 << 30}
		}
		current.Members = members
	})
	for index := range report.Claims {
		report.Claims[index].Fingerprint = xxh3.Hash128Seed(nil, uint64(index)).Bytes()
	}
	f.submitReport(report)
	for b.Loop() {
		report.Range = model.TimeRange{From: report.Range.To, To: report.Range.To + 1}
		for index := range report.Claims {
			report.Claims[index].Trace.Start = report.Range.From
		}
		require.Equal(b, report.Range.To, f.submitReport(report)[0])
	}
	b.ReportMetric(float64(b.N*flowCount)/b.Elapsed().Seconds(), "claims/s")
}
