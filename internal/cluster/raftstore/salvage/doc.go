// Package salvage rebuilds a replica from the readable parts of several damaged ones.
//
// Package consensus decides when a Merge is safe, and installs its result. The merge itself has three steps:
//
//  1. It reads the entries after the highest applied position from any log that has them.
//  2. It gives every attached row a location. A missing row gets a placeholder, which package rows replaces later.
//  3. It copies the state. Each source scans its own database, after it has applied its missing entries in memory
//     (scan.go). After each key the merge continues with the source that reads furthest, so no key is omitted.
//
// A merge fails if no source has an entry or a key, or if two sources differ. The tests of package consensus cover
// this package, because its behaviour involves several replicas.
package salvage
