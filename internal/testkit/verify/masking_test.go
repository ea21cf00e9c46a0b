package verify

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNumberInsideAHexadecimalIDMayNotBeMasked(t *testing.T) {
	for _, test := range []struct {
		stored, expected string
		isEqual          bool
	}{
		{"txn_****************", "txn_4111111111111111", true},
		{"pay-******-**********", "pay-411111-1111111111", true},
		{"pay-******-**********", "pay-411111-1111111112", false},
		{"pay-*****************", "pay-411111-1111111111", false},
		{"pay-***-******-****d170f3", "pay-317-677770-8673d170f3", false},
		{"txn_cc****************", "txn_cc4111111111111111", true},
		{"txn_ce****************", "txn_ce4111111111111111", false},
		{"txn_****************dc", "txn_4111111111111111dc", false},
		{"txn_9****************", "txn_94111111111111111", false},
		{"txn_****************9", "txn_41111111111111119", false},
		{"txn_****************", "txn_1111111111111117", false},
		{"*************d8470207148727579", "5715278700727d8470207148727579", true},
		{"*************d847020e148727579", "5715278700727d847020e148727579", false},
		{"*************d847020714872ab79", "5715278700727d847020714872ab79", false},
		{"a*************d8470207148727579", "a5715278700727d8470207148727579", false},
	} {
		assert.Equal(t, test.isEqual, equalsApartFromMasking([]byte(test.stored), []byte(test.expected)), test.stored)
	}
}
