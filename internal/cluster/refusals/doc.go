// Package refusals records when a node has refused spans, so that the records of the traces that a refusal may have
// torn are marked as partial.
//
// A Recorder keeps each period until the state has it or no record can depend on it, and every heartbeat reports the
// periods that it keeps. The leader advances the frontier only up to the time that all live members have reported, so
// a mark is final before its trace is decided. A request that waits for its commit holds that time back, because it may
// still fail. A long pause of the process counts as a refusal. Rejections by a service's limit are kept for each
// service.
package refusals
