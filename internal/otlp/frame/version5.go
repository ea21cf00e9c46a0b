package frame

// allowsRecords is false while the log has format version 5, in which a frame is rebuilt and encoded again.
func (d *dictionary) allowsRecords() bool { return !d.isVersion5 }
