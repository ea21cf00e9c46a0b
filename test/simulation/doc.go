// Package simulation builds and runs the deterministic cluster simulator. Its tests need the build
// tag "simulation". docs/testing.md describes them.
package simulation
