//go:build !amd64

package fieldlz

func encodeTokens(e *Encoder, end int) { encodeTokensPortably(e, end) }
