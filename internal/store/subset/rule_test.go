package subset_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/subset"
)

// buildFan returns a root and its children, whose names are the words of text. A word can be "service/name".
func buildFan(text string) (spans []span) {
	for index, word := range strings.Fields(text) {
		service, name, hasService := strings.Cut(word, "/")
		if !hasService {
			service, name = "shop", word
		}
		spans = append(spans, span{
			id: uint64(index + 1), parent: uint64(min(index, 1)), service: service, name: name, kind: server,
			start: time.Duration(index), length: time.Second,
		})
	}
	return spans
}

func editRoot(spans []span, edit func(*span)) []span {
	edit(&spans[0])
	return spans
}

func addExternalParent(root *span) { root.parent = 9999 }
func slowDown(root *span)          { root.length = time.Minute }

// buildTruncatedFan returns a flow of the service etl whose shape omits the words of tail.
func buildTruncatedFan(tail string) []span {
	var text strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&text, "etl/step%d ", index)
	}
	return buildFan(text.String() + tail)
}

func listServices(count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, "service%d/call ", index)
	}
	return text.String()
}

func TestRule(t *testing.T) {
	plain, merging := new(model.IdentityRules), &model.IdentityRules{MaxSiblingCount: 2}
	banded := &model.IdentityRules{DurationThresholds: []time.Duration{10 * time.Second}}
	ignoring := &model.IdentityRules{
		NameRules: []model.NameRule{{Pattern: "dns", IsIgnored: true}}, KeepsIgnoredLabels: true,
	}
	calls := buildFan("checkout call call call")
	for index := range uint64(3) {
		calls = append(calls, span{id: 10 + index, parent: 2 + index, service: "database", name: "query"})
	}
	chain := append(buildFan("checkout charge"), span{id: 3, parent: 2, service: "shop", name: "fraud"})
	sharedRoot := []span{{id: 1, name: "call", kind: client, length: time.Minute}, {id: 1, name: "serve", kind: server}}
	for name, test := range map[string]struct {
		rules       *model.IdentityRules
		whole, part []span
		isSubset    bool
	}{
		"missing span":       {plain, buildFan("checkout charge fraud"), buildFan("checkout charge"), true},
		"missing repetition": {plain, buildFan("checkout charge charge"), buildFan("checkout charge"), true},
		"added repetition":   {plain, buildFan("checkout charge a b"), buildFan("checkout charge charge"), false},
		"added span":         {plain, buildFan("checkout charge fraud"), buildFan("checkout refund"), false},
		"other service":      {plain, buildFan("checkout charge fraud"), buildFan("checkout bank/charge"), false},
		"other arrangement":  {plain, chain, buildFan("checkout charge fraud"), false},
		"other root":         {plain, buildFan("checkout charge fraud"), buildFan("charge fraud"), false},
		"external parent":    {plain, buildFan("checkout charge"), editRoot(buildFan("charge"), addExternalParent), true},
		"whole without root": {plain, editRoot(buildFan("checkout charge"), addExternalParent), buildFan("charge"), true},
		"several roots":      {plain, append(buildFan("checkout charge"), span{id: 7}), buildFan("checkout"), false},
		"other band":         {banded, editRoot(buildFan("checkout charge"), slowDown), buildFan("checkout"), false},
		"half of a root":     {banded, sharedRoot, sharedRoot[1:], true},
		"ignored orphan":     {ignoring, buildFan("checkout dns"), editRoot(buildFan("dns"), addExternalParent), true},
		"other orphan":       {ignoring, buildFan("checkout dns"), editRoot(buildFan("tls"), addExternalParent), false},
		"merged siblings":    {merging, calls, calls[:6], true},
		"equal sets":         {merging, calls[:6], calls, true},
		"merged, added span": {merging, calls, buildFan("checkout refund"), false},
		"omitted service":    {plain, buildTruncatedFan("database/query"), buildFan("etl/step0 database/vacuum"), true},
		"unlisted service":   {plain, buildTruncatedFan("database/query"), buildFan("etl/step0 cache/get"), false},
		"omitted other root": {plain, buildTruncatedFan("database/query"), buildFan("database/query"), false},
		"too many omissions": {plain, buildTruncatedFan(listServices(200)), buildFan("etl/step0 cache/get"), true},
		"both truncated":     {plain, buildTruncatedFan("database/a database/b"), buildTruncatedFan("database/a"), true},
		"larger truncated":   {plain, buildTruncatedFan("database/a"), buildTruncatedFan("database/a database/b"), false},
		"other omission":     {plain, buildTruncatedFan("database/a database/b"), buildTruncatedFan("cache/a"), false},
	} {
		t.Run(name, func(t *testing.T) {
			index := addRecords(subset.Index{}, 1, 0, buildRecord(t, test.whole, test.rules))
			require.Equal(t, test.isSubset, findMatch(t, index, buildRecord(t, test.part, test.rules), test.rules).IsFound())
		})
	}
}

// buildCodes returns a root with one child for each of codes.
func buildCodes(codes ...any) []span {
	spans := buildFan("checkout" + strings.Repeat(" charge", len(codes)))
	for index, code := range codes {
		spans[1+index].code = code
	}
	return spans
}

func TestLabelsCompareByIdentityUnlessAShapeIsOlder(t *testing.T) {
	rules, prefix := &model.IdentityRules{TagKeys: []string{codeKey}}, strings.Repeat("é", 600)
	longRoot, filler := "checkout "+prefix, " "+strings.Repeat("etl/step1 ", 3)
	for name, test := range map[string]struct {
		whole, part []span
		isSubset    bool
	}{
		"equal type":       {buildCodes(503, "503", 200), buildCodes("503", 503), true},
		"other type":       {buildCodes(503, 200), buildCodes("503"), false},
		"repeated type":    {buildCodes(503, "503", 200), buildCodes(503, 503), false},
		"equal long value": {buildCodes(prefix+"a", 200), buildCodes(prefix + "a"), true},
		"other long value": {buildCodes(prefix+"a", 200), buildCodes(prefix + "b"), false},
		"equal long name":  {buildFan(longRoot + "a fraud"), buildFan(longRoot + "a"), true},
		"other long name":  {buildFan(longRoot + "a fraud"), buildFan(longRoot + "b"), false},
		"omitted long name": {
			append(buildTruncatedFan(filler), span{id: 9000, parent: 1, service: "shop", name: prefix, start: -1}),
			buildTruncatedFan("shop/" + prefix), true,
		},
		"omitted other name": {
			append(buildTruncatedFan(filler), span{id: 9000, parent: 1, service: "shop", name: prefix, start: -1}),
			buildTruncatedFan("shop/refund"), false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			whole, part := buildRecord(t, test.whole, rules), buildRecord(t, test.part, rules)
			isSubset := func(whole, part *record) bool {
				return findMatch(t, addRecords(subset.Index{}, 1, 0, whole), part, rules).IsFound()
			}
			require.Equal(t, test.isSubset, isSubset(whole, part))
			olderWhole := &record{Shape: whole.Shape, stored: whole.older}
			olderPart := &record{Shape: part.Shape, stored: part.older, labels: part.labels}
			require.Equal(t, name != "omitted other name", isSubset(whole, olderPart))
			require.Equal(t, name != "omitted other name", isSubset(olderWhole, part))
		})
	}
}

func TestIgnoredOrphansThatAShapeOmitsAreLeftOut(t *testing.T) {
	rules := &model.IdentityRules{NameRules: []model.NameRule{{Pattern: "dns", IsIgnored: true}}, KeepsIgnoredLabels: true}
	whole := buildFan("checkout charge" + strings.Repeat(" dns", 10_000))
	torn := buildRecord(t, whole[1:], rules)
	require.True(t, torn.stored.IsTruncated())
	require.True(t, findMatch(t, addRecords(subset.Index{}, 1, 0, buildRecord(t, whole, rules)), torn, rules).IsFound())
}

func TestShapeThatHasExpiredAndReturnedLosesItsOpeningTime(t *testing.T) {
	rules := new(model.IdentityRules)
	whole, torn := buildRecord(t, buildFan("checkout charge"), rules), buildRecord(t, buildFan("checkout"), rules)
	whole.start, torn.start = 10, 150
	index := addRecords(subset.Index{}, 100, 0, whole)
	for firstSeen, isRetained := range map[model.Time]bool{0: true, 200: false} {
		expired, err := index.ExpireContainers(100, func(ids []model.Fingerprint) []model.TimeRange {
			return slices.Repeat([]model.TimeRange{{From: firstSeen, To: 300}}, len(ids))
		})
		require.NoError(t, err)
		require.Equal(t, isRetained, findMatch(t, expired, torn, rules).IsFound())
		require.Equal(t, isRetained, !expired.IsMostlyExpired())
	}
}

func TestFlowThatIsTooLargeForAForestIsComparedByAllOfItsLabels(t *testing.T) {
	rules := &model.IdentityRules{MaxSiblingCount: 2}
	name := strings.Repeat("x", 1000)
	index := addRecords(subset.Index{}, 1, 0, buildRecord(t, buildFan("job commit "+name), rules))
	for last, isSubset := range map[string]bool{"commit": true, "rollback": false} {
		large := buildRecord(t, buildFan("job "+strings.Repeat(name+" ", 20_000)+last), rules)
		require.True(t, large.stored.IsTruncated())
		require.Equal(t, isSubset, findMatch(t, index, large, rules).IsFound(), last)
	}
}
