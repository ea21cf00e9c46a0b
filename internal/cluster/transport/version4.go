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
	format := model.FormatVersion(t.formatVersion.Load())
	if format == model.FormatVersion5 || format == 0 && !t.hasCurrentCaller.Load() {
		return earlierProtocolVersion
	}
	return protocolVersion
}

// checkRelease accepts a caller without a cluster, which cannot know the version to use. A node that knows its cluster
// but not the format version, because its record is damaged, adopts the protocol version of its callers.
func (t *Transport) checkRelease(request *frame) error {
	switch format := model.FormatVersion(t.formatVersion.Load()); {
	case request.clusterID == 0 || format >= model.FormatVersion5:
	case format == 0 && request.version == protocolVersion && request.clusterID == t.clusterID.Load():
		t.hasCurrentCaller.Store(true)
	case format != 0 && request.version == earlierProtocolVersion:
		return errEarlierRelease
	}
	return nil
}
