package model

// FormatVersion identifies the set of disk and wire formats that a cluster writes. See docs/formats/README.md.
type FormatVersion uint8

// The format versions that this build reads.
const (
	FormatVersion3 FormatVersion = 3
	FormatVersion4 FormatVersion = 4
	FormatVersion5 FormatVersion = 5
	FormatVersion6 FormatVersion = 6
	FormatVersion7 FormatVersion = 7

	OldestFormatVersion = FormatVersion3
	LatestFormatVersion = FormatVersion7
)
