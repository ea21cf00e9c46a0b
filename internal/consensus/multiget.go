package consensus

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// VisitValues calls visit with the index and the value of each of keys that exists, in key order.
// The value is valid only during the call. It opens each table once, where Get does so for every key.
func (r *Reader) VisitValues(keys [][]byte, visit func(index int, value []byte)) (err error) {
	if r.source == nil || len(keys) == 0 {
		return nil
	}
	order := make([]int, len(keys))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for _, index := range order {
		if iterator.SeekPrefixGE(slices.Concat(r.prefix, keys[index])) {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			visit(index, value)
		} else if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}
