package transport

import (
	"errors"

	"flowdedup/internal/platform/model"
)

// Protocol versions 3 and 4 have the same frames. Releases up to format version 5 close a connection that has one of
// version 4, so a node sends that version whenever no such release may take part in its cluster.
const earlierProtocolVersion = 3

var errEarlierRelease = errors.New("this node has been upgraded, and its cluster needs a migration: " +
	"stop every node of the earlier release, then start it with the new one")

// SetFormatVersion tells the transport the format version of the node's cluster. Below model.FormatVersion5, the node
// exchanges no call with a member that runs an earlier release.
func (t *Transport) SetFormatVersion(version model.FormatVersion) {
	t.formatVersion.Store(uint32(version))
}

// selectProtocolVersion returns the version of this node's requests.
func (t *Transport) selectProtocolVersion() byte {
	if format := model.FormatVersion(t.formatVersion.Load()); format == 0 || format == model.FormatVersion5 {
		return earlierProtocolVersion
	}
	return protocolVersion
}

// checkRelease accepts a caller without a cluster, which cannot know the version to use.
func (t *Transport) checkRelease(request *frame) error {
	format := model.FormatVersion(t.formatVersion.Load())
	if format != 0 && format < model.FormatVersion5 && request.version == earlierProtocolVersion && request.clusterID != 0 {
		return errEarlierRelease
	}
	return nil
}
