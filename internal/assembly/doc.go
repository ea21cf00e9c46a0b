// Package assembly turns the streams' epoch indexes into windows, fingerprints, late-span counts and
// reports, and answers lookups of traces and links.
//
// Each partition has an engine, whose output is a pure function of the indexes and the settings. A new
// owner restores its tables from a checkpoint, replays the indexes that follow it, and produces the same
// reports and the same answers. Without a checkpoint, it replays from the index watermark.
//
//   - An activityTable, the only per-trace memory after a window closes, maps a trace ID's hash to
//     the start of its window and its last arrival. It classifies each run as in-window or late.
//   - A retainedEpoch keeps an epoch's runs as they were read. A cohort lists those of the traces that
//     opened in one epoch, and they are grouped by trace only when the whole cohort closes.
//   - Closing a cohort also gives its distinct spans to package traffic.
//   - A recorder writes closed windows, links and the positions of late spans to the segments of package checkpoint.
//
// The Service's scheduler feeds the engines, and one goroutine for each shard combines their
// decisions into reports. A shard that is down delays no other shard until an engine's unreported
// output reaches its bound, which pauses the engine.
package assembly
