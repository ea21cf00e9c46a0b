//go:build !amd64

package inflate

type laneState struct{ isDisabled bool }

// decodeInLanes leaves the whole block to decodeSymbols.
func (*Decoder) decodeInLanes(*stream) {}
