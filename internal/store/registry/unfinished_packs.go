package registry

import (
	"bytes"
	"context"
	"slices"

	"flowdedup/internal/cluster/consensus"
)

// A Writer that stops before Commit leaves blocks to which nothing refers. A queue has one Writer at a time, so each
// registers its packs before it proposes such blocks, and thereby discards the unfinished packs of its predecessor.

const packPrefixSize = 1 + 2*integerSize

// unfinishedPacks is the body of a registerPacksCommand.
type unfinishedPacks struct {
	// Queue is Writer.packQueue.
	Queue Queue
	// Prefixes concatenates the key prefixes of the packs' blocks.
	Prefixes []byte
}

func (p *unfinishedPacks) getKey() key { return append(newKey(unfinishedPackTable), byte(p.Queue)) }

// registerPacks precedes the writer's proposals. isPartial is true if one of them is not the last.
func (w *Writer) registerPacks(ctx context.Context, isPartial bool) error {
	if w.merge != nil || w.registered != nil || w.hasCheckedPredecessor && !isPartial {
		return nil
	}
	w.hasCheckedPredecessor = true
	packs := &unfinishedPacks{Queue: w.packQueue}
	if isPartial {
		packs.Prefixes = slices.Concat(
			w.traces.block.pack.getPrefix(), w.shapes.block.pack.getPrefix(), w.entries.block.pack.getPrefix())
		w.registered = packs
	} else {
		hasPredecessor := false
		err := w.shard.Read(func(snapshot *Snapshot) { hasPredecessor = len(snapshot.getRow(packs.getKey())) > 0 })
		if err != nil || !hasPredecessor {
			return err
		}
	}
	// The command is too small to wait for disk space.
	_, err := w.shard.proposeOwnCommand(ctx, consensus.AttachedRows{}, encodeCommand(registerPacksCommand, packs))
	return err
}

func (m *machine) registerPacks(packs unfinishedPacks) commandResult {
	for prefix := range slices.Chunk(m.getRow(packs.getKey()), packPrefixSize) {
		if !bytes.Contains(packs.Prefixes, prefix) {
			m.batch.DiscardAttachedRows(prefix)
		}
	}
	m.batch.Set(packs.getKey(), packs.Prefixes)
	return commandResult{}
}

// finishPacks ends the registration of packs. It returns false if they have been discarded.
func (m *machine) finishPacks(packs *unfinishedPacks) bool {
	isRegistered := bytes.Equal(m.getRow(packs.getKey()), packs.Prefixes)
	if isRegistered {
		m.batch.Delete(packs.getKey())
	}
	return isRegistered
}
