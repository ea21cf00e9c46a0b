// Package stored merges the fragments of a trace into its stored form, and reads a stored trace in parts of bounded
// size.
package stored
