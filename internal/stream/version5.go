package stream

// isFromVersion5 reports whether response is that of a release of format version 5, which confirms no arrival time.
func isFromVersion5(response *appendResponse) bool { return *response == appendResponse{} }
