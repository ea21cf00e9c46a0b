package shape

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listTemplates takes flows in the syntax of parseShape.
func listTemplates(analysis *CardinalityAnalysis, flows ...string) []*Cause {
	for _, flow := range flows {
		analysis.AddFlow(parseShape(flow))
	}
	return slices.DeleteFunc(analysis.ListCauses(), func(cause *Cause) bool { return cause.Kind != TemplateCause })
}

func TestLongWordsWithADigitAreNoIdentifiersWithoutRandomTokens(t *testing.T) {
	methods := []string{
		"AuthorizePaymentV2", "CapturePaymentV2", "RefundPaymentV2", "Complete3DSAuthentication", "ParseISO8583Message",
		"ComputeSha256Digest",
	}
	flows := []string{"0Payments/1000", "0Payments/4bf92f3577b34da6a3ce929d0e0e4736", "0Payments/00f067aa0ba902b7"}
	for _, method := range methods {
		flows = append(flows, "0Payments/"+method)
	}
	require.Empty(t, listTemplates(NewCardinalityAnalysis(), flows[3:]...))
	templates := listTemplates(NewCardinalityAnalysis(), flows...)
	require.Len(t, templates, 1)
	require.Equal(t, 2, templates[0].ExcessFlowCount)
	for _, method := range methods {
		require.NotRegexp(t, templates[0].Rule.Pattern, "Payments/"+method)
	}
}

func TestRuleForRandomTokensMergesAllThatHaveADigit(t *testing.T) {
	const alphabet, flowCount = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", 200
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{16, 24} {
		var flows []string
		for token := make([]byte, length); len(flows) < flowCount; {
			for index := range token {
				token[index] = alphabet[random.IntN(len(alphabet))]
			}
			if slices.Min(token) <= '9' {
				flows = append(flows, "0/charges/"+string(token))
			}
		}
		templates := listTemplates(NewCardinalityAnalysis(), flows...)
		require.Len(t, templates, 1)
		pattern := regexp.MustCompile(templates[0].Rule.Pattern)
		unmatched := slices.DeleteFunc(flows, func(flow string) bool { return pattern.MatchString(flow[1:]) })
		require.Empty(t, unmatched)
		require.Equal(t, flowCount-1, templates[0].ExcessFlowCount)
	}
}

func TestExcessOfATemplateFollowsTheSiblingLimit(t *testing.T) {
	flows := []string{"0cart 1/items/0"}
	for index := range 29 {
		flows = append(flows, fmt.Sprint(flows[index], " 1/items/", index+1))
	}
	for maxSiblingCount, expectedExcess := range []int{0, 29, 28} {
		analysis := NewCardinalityAnalysis()
		analysis.MaxSiblingCount = maxSiblingCount
		require.Equal(t, expectedExcess, listTemplates(analysis, flows...)[0].ExcessFlowCount)
	}
}

func TestTruncatedNameGetsNoRuleThatRequiresItsEnd(t *testing.T) {
	suffix := strings.Repeat("a", maxStringSize) + "…"
	require.Nil(t, broadSyntax.suggestRule("shop", "GET /items/1000/"+suffix))
	require.NotNil(t, broadSyntax.suggestRule("shop", "GET /items?token="+suffix))
}

func TestTruncatedServiceGetsNoRule(t *testing.T) {
	service := strings.Repeat("a", maxStringSize)
	for _, name := range []string{"GET /items/1000", "GET /items?token=a"} {
		require.NotNil(t, broadSyntax.suggestRule(service, name))
		require.Nil(t, broadSyntax.suggestRule(service+"…", name))
	}
}

func TestNumberInsideAWordIsAnIdentifierIfItVaries(t *testing.T) {
	for format, expected := range map[string]string{
		"Merchant10000%dPayout": "{id}", "Job%dStep": "{id}", "Order12345%dx": "{id}", "SettlementBatch%d": "{id}",
		"merchantledger%d": "{id}", "ParseISO8583Message/%d": "ParseISO8583Message/{id}",
	} {
		flows := []string{"0run/CapturePaymentV2"}
		for index := range 300 {
			flows = append(flows, "0run/"+fmt.Sprintf(format, 100+index))
		}
		templates := listTemplates(NewCardinalityAnalysis(), flows...)
		require.Len(t, templates, 1, format)
		require.Equal(t, "run/"+expected, templates[0].Name)
		require.Equal(t, 299, templates[0].ExcessFlowCount)
		require.Regexp(t, templates[0].Rule.Pattern, flows[1][1:])
		require.NotRegexp(t, templates[0].Rule.Pattern, flows[0][1:])
	}
}

func TestOneRuleMergesNamesWithABase64URLToken(t *testing.T) {
	const alphabet, flowCount = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_", 200
	random := rand.New(rand.NewPCG(3, 4))
	for prefix, length := range map[string]int{"process/amq.gen-": 22, "spring.gen-": 22, "/orders/": 21} {
		var flows []string
		for token := make([]byte, length); len(flows) < flowCount; {
			for index := range token {
				token[index] = alphabet[random.IntN(len(alphabet))]
			}
			flows = append(flows, "0"+prefix+string(token))
		}
		template := listTemplates(NewCardinalityAnalysis(), flows...)[0]
		require.Equal(t, prefix+"{token}", template.Name)
		require.Greater(t, template.ExcessFlowCount, flowCount*8/10)
		for _, flow := range flows {
			require.Regexp(t, template.Rule.Pattern, flow[1:])
		}
	}
}

func TestWordsOfEqualLengthAreNoBase64URLTokens(t *testing.T) {
	var flows []string
	for letter := 'a'; letter <= 'z'; letter++ {
		flows = append(flows, "0jobs/Settle_MerchantBatch-"+string(letter), "0jobs/settle_merchant_batch_"+string(letter))
	}
	require.Empty(t, listTemplates(NewCardinalityAnalysis(), flows...))
}
