package registry

import "slices"

// MarshalBinary packs r for a peer response. A scan returns tens of thousands of records, and CBOR's
// reflection would cost more than reading them.
func (r *Record) MarshalBinary() ([]byte, error) {
	const typicalFixedSize = 192
	lists := &r.Prefetched
	data := appendHeader(make(key, 0, typicalFixedSize+len(r.Shape)+lists.getSize()).addRecord(r.Key), &r.Header)
	data = append(appendVarints(appendCounts(data, &r.Counts), uint64(len(r.Shape))), r.Shape...)
	data = appendVarints(data, uint64(len(lists.Members)), uint64(len(lists.UnresolvedLinks)))
	for _, member := range lists.Members {
		data = key(data).addTrace(member)
	}
	for _, target := range lists.UnresolvedLinks {
		data = key(data).addID(target)
	}
	for _, trace := range lists.Traces {
		data = append(appendVarints(data, uint64(len(trace))), trace...)
	}
	return data, nil
}

// UnmarshalBinary decodes the result of MarshalBinary.
func (r *Record) UnmarshalBinary(data []byte) error {
	packed, lists := decoder{data: slices.Clone(data)}, &r.Prefetched
	*r = Record{Key: packed.readRecord(), Header: packed.readHeader()}
	packed.readCounts(&r.Counts)
	r.Shape = packed.readSizedBytes()
	memberCount, linkCount := packed.readVarint(), packed.readVarint()
	for ; memberCount > 0 && packed.err == nil; memberCount-- {
		lists.Members = append(lists.Members, packed.readTrace())
	}
	for ; linkCount > 0 && packed.err == nil; linkCount-- {
		lists.UnresolvedLinks = append(lists.UnresolvedLinks, packed.readID())
	}
	for packed.hasMore() {
		lists.Traces = append(lists.Traces, packed.readSizedBytes())
	}
	return packed.err
}

// readSizedBytes reads a varint size and that many bytes.
func (d *decoder) readSizedBytes() []byte {
	size := d.readVarint()
	return slices.Clip(d.readBytes(int(min(size, uint64(len(d.data)+1)))))
}

func (p *Prefetched) getSize() int {
	size := len(p.Members)*traceKeySize + len(p.UnresolvedLinks)*idSize
	for _, trace := range p.Traces {
		size += len(trace)
	}
	return size
}

// GetPrefetchedSize returns the size of r.Prefetched, and whether the Visit methods of Client need nothing else.
func (r *Record) GetPrefetchedSize() (size int, isWhole bool) {
	lists := &r.Prefetched
	hasLargeTrace := slices.ContainsFunc(lists.Traces, func(trace []byte) bool { return len(trace) == 0 })
	return lists.getSize(),
		len(lists.Traces) == r.MemberCount && len(lists.UnresolvedLinks) == r.UnresolvedCount && !hasLargeTrace
}
