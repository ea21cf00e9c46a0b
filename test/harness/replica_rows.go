package harness

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"flowdedup/internal/platform/model"
)

// ReplicaRows is the content of one replica of a registry shard.
type ReplicaRows struct {
	AppliedTerm, AppliedIndex uint64
	// Rows maps the keys of the state machine to their values. From format version 4 on, an attached row has its size
	// and checksum instead.
	Rows map[string]string
}

// ReadReplicaRows returns the shards' rows that the node would have after a crash. It pauses the node to copy its Raft
// store, and reads the copy as docs/formats/raft-store.md describes, so it works with every release.
func (n *Node) ReadReplicaRows() (replicas map[model.Shard]ReplicaRows) {
	n.t.Helper()
	// SIGSTOP is asynchronous, so an attempt can find the store changing.
	WaitUntil(n.t, func(context.Context) (err error) {
		directory := n.t.TempDir()
		defer os.RemoveAll(directory)
		n.Pause()
		err = os.CopyFS(directory, os.DirFS(filepath.Join(n.DataDirectory, "raft", "pebble")))
		n.Resume()
		if err == nil {
			replicas, err = readRaftStore(directory)
		}
		return err
	})
	return replicas
}

// silentLogger lets Pebble's errors reach only its caller.
type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func readRaftStore(directory string) (map[model.Shard]ReplicaRows, error) {
	// Pebble refuses a copy whose saved options name the original's log directory.
	optionFiles, _ := filepath.Glob(filepath.Join(directory, "OPTIONS-*")) // The pattern is valid.
	for _, file := range optionFiles {
		if err := os.Remove(file); err != nil {
			return nil, err
		}
	}
	store, err := pebble.Open(directory, &pebble.Options{
		ReadOnly: true, WALDir: filepath.Join(directory, "wal"), Logger: silentLogger{pebble.DefaultLogger},
		Merger: &pebble.Merger{Name: "flowdedup.counter", Merge: pebble.DefaultMerger.Merge},
	})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	records, err := readPrefix(store, []byte{'r'})
	locations, locationsError := readPrefix(store, []byte{'v'})
	err = errors.Join(err, locationsError)
	replicas := map[model.Shard]ReplicaRows{}
	for groupKey, value := range records {
		group := binary.BigEndian.Uint32([]byte(groupKey))
		var record struct{ Generation uint32 }
		decodeError := cbor.Unmarshal([]byte(value), &record)
		prefix := binary.BigEndian.AppendUint32([]byte("s"+groupKey), record.Generation)
		applied, appliedError := readPrefix(store, append(bytes.Clone(prefix), 'a'))
		rows, rowsError := readPrefix(store, append(prefix, 'm'))
		for key, location := range locations {
			if rowKey, isInGroup := strings.CutPrefix(key, groupKey); isInGroup && rows != nil {
				rows[rowKey] = location[16:]
			}
		}
		if err = errors.Join(err, decodeError, appliedError, rowsError); group > 0 && len(applied) > 0 {
			var position struct{ Term, Index uint64 }
			err = errors.Join(err, cbor.Unmarshal([]byte(applied[""]), &position))
			replicas[model.Shard(group-1)] = ReplicaRows{AppliedTerm: position.Term, AppliedIndex: position.Index, Rows: rows}
		}
	}
	return replicas, err
}

// readPrefix returns the rows whose keys start with prefix, which ends with a letter, without that prefix.
func readPrefix(store *pebble.DB, prefix []byte) (map[string]string, error) {
	end := bytes.Clone(prefix)
	end[len(end)-1]++
	iterator, err := store.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nil, fmt.Errorf("read prefix %q: %w", prefix, err)
	}
	rows := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		rows[string(iterator.Key()[len(prefix):])] = string(iterator.Value())
	}
	return rows, iterator.Close()
}
