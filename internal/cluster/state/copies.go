package state

// IsCopyComplete reports whether streamCopy is known to have every acknowledged request of stream.
func (s *State) IsCopyComplete(stream *Stream, streamCopy Copy) bool {
	return streamCopy.IsConfirmed || stream.IsCopyOriginal(streamCopy, s.Members[streamCopy.Node])
}

// IsCopyOriginal reports whether the process of holder has written streamCopy, and no sign shows that it was dropped.
func (s *Stream) IsCopyOriginal(streamCopy Copy, holder *Member) bool {
	wasDropped := streamCopy.WasDropped || s.FindCopy(streamCopy.Node) >= StreamCopyCount
	return !wasDropped && (holder.Process == s.Writer || holder.Process == s.Follower)
}

// StreamCopyCount is the number of copies that a stream needs.
const StreamCopyCount = 2

// LacksCopy reports whether fewer than StreamCopyCount live nodes are known to have all of stream.
func (s *State) LacksCopy(stream *Stream) bool {
	return len(s.ListCompleteHolders(stream)) < StreamCopyCount
}

// ListCompleteHolders returns the live nodes that are known to have every acknowledged request of stream.
func (s *State) ListCompleteHolders(stream *Stream) (holders []*Member) {
	for _, streamCopy := range stream.Copies {
		if holder := s.Members[streamCopy.Node]; !holder.IsDown && s.IsCopyComplete(stream, streamCopy) {
			holders = append(holders, holder)
		}
	}
	return holders
}
