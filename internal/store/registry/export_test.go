package registry

// CountRows returns the number of rows in each table that has any, by the first byte of its keys.
func (s *Snapshot) CountRows() map[string]int {
	counts := map[string]int{}
	s.recordError(s.reader.Scan(nil, nil, func(rowKey, _ []byte) (bool, error) {
		counts[string(rowKey[:1])]++
		return true, nil
	}))
	return counts
}

// CountSegments returns the number of segments in the table that has the most.
func (s *Snapshot) CountSegments() (maxCount int) {
	s.scanPrefix(newKey(manifestTable), func(rowKey, _ *decoder) bool {
		id := tableID{Bucket: rowKey.readTime(), Table: table(rowKey.readBytes(1)[0])}
		maxCount = max(maxCount, len(s.listSegments(id)))
		return true
	})
	return maxCount
}
