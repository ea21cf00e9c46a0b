package state

// HasSkippedVersion4 reports whether the cluster went from format version 3 directly to 5.
func (s *State) HasSkippedVersion4() bool {
	return s.Version4From != 0 && s.Version4From == s.Version5From
}
