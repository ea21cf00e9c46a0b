package filter_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/filter"
	. "flowdedup/internal/otlp/otlptest" //nolint:revive // The encoders are most of this file.
)

func encodeExample() []byte {
	text := func(value string) []byte { return EncodeString(1, value) }
	return EncodeField(1,
		EncodeResource("gateway", EncodeAttribute(1, "zone", text("a")), EncodeAttribute(1, "both", text("resource"))),
		EncodeField(2,
			EncodeSpan(1, 1, EncodeString(5, "POST /pay"), EncodeVarint(6, 2), EncodeFixed64(7, 1e9), EncodeFixed64(8, 25e8),
				EncodeAttribute(9, "merchant.id", text("m_7")), EncodeAttribute(9, "both", text("span")),
				EncodeAttribute(9, "code", EncodeVarint(3, 503)), EncodeAttribute(9, "large", EncodeVarint(3, 1<<53+1)),
				EncodeAttribute(9, "ratio", EncodeFixed64(4, math.Float64bits(-0.5))),
				EncodeAttribute(9, "retry", EncodeVarint(2, 1)), EncodeAttribute(9, "with space", text("a\nb")),
				EncodeAttribute(9, "list", EncodeField(5, EncodeField(1, text("x")), EncodeField(1, text("y")))),
				EncodeField(11, EncodeAttribute(3, "exception.type", text("Timeout"))), EncodeField(15, EncodeVarint(3, 2)))),
		EncodeField(2, EncodeSpan(1, 2, EncodeString(5, "SELECT"), EncodeAttribute(9, "both", text("span")))))
}

var exampleResults = map[string]bool{
	`{}`: true,
	`{ resource.service.name = "gateway" && (span.merchant.id = "m_8" || status = error) }`: true,
	"\ufeff{span:name=`SELECT`&&\r\nstatus=unset&&kind=unspecified}\r\n":                    true,

	`{ name = "SELECT" && status = error }`:             false,
	`{ name = "x" && kind = client || status = error }`: true,
	`{ name = "x" && (kind = client || kind = server)}`: false,
	`{ duration >= 1.5s && duration < 1s501ms }`:        true,
	`{ name = "SELECT" && duration < 1h }`:              false,
	`{ .zone = "a" && .both = "span" }`:                 true,
	`{ .both = "resource" }`:                            false,
	`{ span.zone = "a" || resource.code = 503 }`:        false,
	`{ span.absent != "x" || span.absent !~ "x" }`:      false,
	`{ span.code = "503" || span.code != "503" }`:       false,
	`{ span.code = 503.0 && span.code < 503.5 }`:        true,
	`{ span.large > 9007199254740992.0 }`:               true,
	`{ span.ratio > -1 && span.ratio <= -.5 }`:          true,
	`{ span.retry = true && span.retry != false }`:      true,
	`{ span.merchant.id > "m_10" }`:                     true,
	`{ span."with space" =~ "a.b" }`:                    true,
	`{ name =~ "POST" || name =~ "x|pay" }`:             false,
	`{ name =~ "(?i)post .*" }`:                         true,
	`{ name =~ "\\QPOST /pay" }`:                        true,
	`{ span.list = "y" && span.list != "z" }`:           true,
	`{ span.list != "y" || span.list !~ "x" }`:          false,
	`{ event.exception.type = "Timeout" }`:              true,
	`{ .exception.type = "Timeout" }`:                   false,
}

func TestFilterMatchesExample(t *testing.T) {
	for text, expected := range exampleResults {
		set := filter.NewSet(parseValid(t, text))
		require.Equal(t, expected, set.MatchTraces(encodeExample()) == 1, text)
		require.Equal(t, expected, set.MatchTraces(RemarshalWithPdata(t, encodeExample())) == 1, text)
	}
}
