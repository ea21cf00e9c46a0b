package filter

// CountCandidates returns the number of filters that x evaluates for data.
func (x *Index) CountCandidates(data []byte) int { return len(x.listCandidates(data)) }
