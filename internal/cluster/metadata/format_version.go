package metadata

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// A process announces the latest format version that it reads in each heartbeat. Every metadata value starts with the
// cluster's format version, so a build that does not read that version can neither join nor lead.

// AllowsFormat reports whether every member reads version, now and from now on.
func (s *State) AllowsFormat(version model.FormatVersion) bool { return s.FormatVersion >= version }

// RequireFormat returns an error that names feature unless the cluster allows version.
func (s *State) RequireFormat(version model.FormatVersion, feature string) error {
	if s.AllowsFormat(version) {
		return nil
	}
	return fmt.Errorf("%s requires format version %d, but the cluster has version %d: upgrade every node first",
		feature, version, s.FormatVersion)
}

// getAnnouncedFormat returns the latest format version that member is known to read. A member that is down may
// return with any build that the cluster still admits.
func (c *controller) getAnnouncedFormat(state *State, member *Member) model.FormatVersion {
	node := c.nodes[member.Process.Node]
	if member.IsDown || node == nil || node.process != member.Process || node.isStopped {
		return state.FormatVersion
	}
	return max(state.FormatVersion, node.latestFormat)
}

// raiseFormatVersion sets state.FormatVersion to the latest version that every member reads.
func (c *controller) raiseFormatVersion(state *State) {
	if state.FormatVersion != model.FormatVersion5 || len(state.Members) == 0 {
		return
	}
	common := model.LatestFormatVersion
	for _, member := range state.Members {
		common = min(common, c.getAnnouncedFormat(state, member))
	}
	if common > state.FormatVersion {
		c.logger.Info("raising the format version", "from", state.FormatVersion, "to", common)
		state.setFormatVersion(common)
	}
}

// setFormatVersion raises the version of s, which must be a clone.
func (s *State) setFormatVersion(version model.FormatVersion) {
	s.FormatVersion = version
	s.Version6From = s.Settings.GetEpochStart(s.Frontier + 1)
}

// upgradeIdentity schedules a copy of the latest identity rules if the format version labels spans differently.
func (s *State) upgradeIdentity() {
	_, _ = s.changeIdentity(&IdentityChange{}) // If the history is full, a later step succeeds.
}

func encodeVersioned(version model.FormatVersion, value any) []byte {
	return compressVersioned(version, codec.Encode(value))
}

func compressVersioned(version model.FormatVersion, encoded []byte) []byte {
	return append([]byte{encodeVersionByte(version)}, s2.Encode(nil, encoded)...)
}

func decodeVersioned(data []byte, destination any) error {
	encoded, err := decompressVersioned(data)
	if err != nil {
		return fmt.Errorf("decode %T: %w", destination, err)
	}
	return codec.Decode(encoded, destination)
}

func decompressVersioned(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errors.New("the value is empty")
	}
	if version := decodeVersionByte(data[0]); version < model.OldestFormatVersion || version > model.LatestFormatVersion {
		return nil, fmt.Errorf("unsupported metadata format version %d: this build supports versions %d to %d",
			version, model.OldestFormatVersion, model.LatestFormatVersion)
	}
	return s2.Decode(nil, data[1:])
}
