//go:build long

package test

import (
	"encoding/json"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

// closeSchema copies the inherited properties into schema, and makes an undocumented field an error.
func closeSchema(schema *openapi3.Schema) {
	for _, base := range schema.AllOf {
		closeSchema(base.Value)
		maps.Copy(schema.Properties, base.Value.Properties)
	}
	schema.WithoutAdditionalProperties().AllOf = nil
}

func TestResponsesMatchTheOpenAPIDescription(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Lookback: 5 * time.Minute})
	bucket, node := sendShopTraffic(cluster), cluster.Nodes[0]
	sendShopTraffic(cluster) // These spans are late.
	subset := harness.Span{Trace: harness.NewTraceID(20), Service: "shop", Name: "pay"}
	rule := runJSONInspection[api.KeepRule](t, cluster, "keep", "add", "all", "--where", "{}")
	cluster.WaitUntilTime(rule.EffectiveAt.Add(time.Second))
	cluster.WaitUntilSealed(node.SendSpans(subset))
	description, err := openapi3.NewLoader().LoadFromData(
		[]byte(requestAPI(t, node, http.MethodGet, "/api/v1/openapi.yaml", "", nil).body))
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	for _, reference := range description.Components.Schemas {
		closeSchema(reference.Value)
	}

	record := runJSONInspection[api.Record](t, cluster, "flows", "--errors", "--bucket", api.FormatTime(bucket.Start))
	placeholders := strings.NewReplacer("keep/traces/{trace_id}", "keep/traces/"+subset.Trace.String(),
		"keep/traces?", "keep/traces?rule=all&include=traces&", "search?", "search?q=%7B%7D&",
		"v3/operations?", "v3/operations?service=shop&", "{service}", "shop", "{tag}", "name",
		"{start}", api.FormatTime(bucket.Start),
		"{fingerprint}", record.Fingerprint.String(), "{trace_id}", record.TraceID.String())
	for path, item := range description.Paths.Map() {
		if item.Get == nil {
			continue
		}
		for _, query := range []string{"?from={start}", "?from={start}&summary=true"} {
			response := requestAPI(t, node, http.MethodGet, placeholders.Replace(path+query), "", nil)
			require.Equal(t, http.StatusOK, response.statusCode, path)
			require.NotEmpty(t, response.body, path)
			content := item.Get.Responses.Status(http.StatusOK).Value.Content.Get(response.header.Get("Content-Type"))
			require.NotNil(t, content, path)
			for line := range strings.Lines(response.body) {
				var value any = line
				if !strings.HasPrefix(response.header.Get("Content-Type"), "text/") {
					require.NoError(t, json.Unmarshal([]byte(line), &value), path)
				}
				require.NoError(t, content.Schema.Value.VisitJSON(value), path)
			}
		}
	}
}
