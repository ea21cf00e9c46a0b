package mask

import (
	"fmt"
	"testing"

	"flowdedup/test/knownissues"
)

func TestGroupsThatEndInsideAShortHexadecimalIDAreKept(t *testing.T) {
	const podName = "refund-317-677770-8673d170f3"
	var failure error
	masked := ReplaceCardNumbers([]byte(podName))
	if masked != nil && string(masked) != podName {
		failure = fmt.Errorf("%q is masked as %q", podName, masked)
	}
	knownissues.ExpectFailure(t, failure)
}
