package consensus

import "context"

// RowVersion changes whenever a replica may get attached rows other than from its own log. It is comparable.
type RowVersion struct {
	generation *uint32
	chunkCount uint64
}

// HasState is false without a replica, and while its state is being replaced.
func (v RowVersion) HasState() bool { return v.generation != nil }

// GetRowVersion does not block.
func (g *Group) GetRowVersion() RowVersion {
	return RowVersion{g.loadedGeneration.Load(), g.receivedChunkCount.Load()}
}

// HasRowFiles reports whether this node's disk has a file of attached rows of the group.
func (g *Group) HasRowFiles() (bool, error) {
	numbers, err := g.rowFiles.ListFileNumbers()
	return len(numbers) > 0, err
}

// PurgeRows deletes this node's attached rows that satisfy isUnused, which no state from that of version on may need.
// Once it returns, the files have no trace of them, nor of the rows that the applied commands have given up. It returns
// ErrNotLeader if the replica no longer has version.
func (g *Group) PurgeRows(ctx context.Context, version RowVersion, isUnused func(key []byte) bool) error {
	if !version.HasState() || version != g.GetRowVersion() {
		return ErrNotLeader
	}
	deletions, err := g.service.store.ReadRowDeletions(g.id, *version.generation)
	if err != nil {
		return err
	}
	return g.rows.PurgeRows(ctx, deletions.Prefixes, isUnused)
}
