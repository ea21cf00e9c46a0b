package counters

import (
	"cmp"
	"slices"
	"strings"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// maxNamesSize is the size at which Names takes no further counter.
const maxNamesSize = 1 << 20

// Unnamed is a counter that waits for its names.
type Unnamed struct {
	traffic.Declaration
	// The reader of the example sets these. IsRead is true unless the example is lost. The names are those of the span
	// that GetSoughtSpan describes, and IsFound is false if there is none.
	IsRead, IsFound       bool
	ServiceName, SpanName string
}

// GetSoughtSpan returns the service and the label of the span in the example. The label is zero if any span of the
// service is sufficient.
func (u *Unnamed) GetSoughtSpan() (service summary.ServiceHash, label uint64) {
	switch {
	case u.Kind == traffic.Edge:
		return summary.ServiceHash(u.Subject), 0
	case u.Subject == traffic.OverflowSubject || u.Subject == model.IgnoredLabel:
		return u.Service, 0
	}
	return u.Service, u.Subject
}

// UnnamedList has all unnamed counters at one moment.
type UnnamedList struct {
	Counters []Unnamed
	// first is the number of the first of them.
	first int
	// services has the names that the table had for their services.
	services map[summary.ServiceHash]string
}

// Names is the body of a command that names consecutive counters.
type Names struct {
	First int
	// Digest is the sum of the hashes of their IDs.
	Digest uint64
	Count  int
	// Series has, for each, 1 if it is detached or else 0, and the result of traffic.AppendSeries.
	Series []byte
}

func (t *table) getName(number int) string {
	start := uint32(0)
	if number > 0 {
		start = t.getDescription(number - 1).nameEnd
	}
	return t.names.String()[start:t.getDescription(number).nameEnd]
}

func (t *table) getSeries(number int) traffic.Series {
	series, _, _ := traffic.ParseSeries(t.getName(number))
	return series
}

func (t *table) findServiceName(hash summary.ServiceHash) (name string, isNamed bool) {
	number := t.services[hash].namedNumber
	if number == 0 {
		return "", false
	}
	return t.getSeries(int(number) - 1).Service, true
}

func (t *table) listUnnamed() *UnnamedList {
	list := &UnnamedList{
		Counters: make([]Unnamed, len(t.pending)), first: t.getNamedCount(), services: map[summary.ServiceHash]string{},
	}
	for index, pending := range t.pending {
		id := t.getDescription(list.first + index).id
		list.Counters[index].Declaration = traffic.Declaration{ID: id, Example: pending.example}
		if name, isNamed := t.findServiceName(id.Service); isNamed {
			list.services[id.Service] = name
		}
	}
	return list
}

// describeCounter takes the server of an edge from the operation of its span, which the same report has.
func (l *UnnamedList) describeCounter(source *Unnamed) (series traffic.Series, isDetached bool) {
	series = traffic.Series{
		Kind: source.Kind, Class: source.Class, Service: model.OtherServices, Name: traffic.OverflowName,
	}
	service, hasService := l.services[source.Service]
	if source.Service == traffic.OtherServices || !hasService {
		return series, source.Service != traffic.OtherServices && (!source.IsRead || source.Kind == traffic.Edge)
	}
	series.Service = service
	if _, label := source.GetSoughtSpan(); source.IsFound && source.Kind == traffic.Edge {
		series.Name = strings.ToValidUTF8(source.ServiceName, "")
	} else if source.IsFound && label != 0 {
		series.Name = strings.ToValidUTF8(source.SpanName, "")
	}
	return series, !source.IsRead && source.Subject != traffic.OverflowSubject
}

// BuildNames follows the reading of the examples. Names that were truncated lose a partial character.
func (l *UnnamedList) BuildNames() (commands []Names) {
	for _, source := range l.Counters {
		if source.IsFound && source.Kind != traffic.Edge {
			l.services[source.Service] = strings.ToValidUTF8(source.ServiceName, "")
		}
	}
	for index := range l.Counters {
		if len(commands) == 0 || len(commands[len(commands)-1].Series) >= maxNamesSize {
			commands = append(commands, Names{First: l.first + index})
		}
		names := &commands[len(commands)-1]
		series, isDetached := l.describeCounter(&l.Counters[index])
		names.Series = traffic.AppendSeries(append(names.Series, encodeFlag(isDetached)), &series)
		names.Count, names.Digest = names.Count+1, names.Digest+l.Counters[index].GetHash()
	}
	return commands
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// isNext reports whether names belongs to the first unnamed counters.
func (t *table) isNext(names *Names) bool {
	if names.First != t.getNamedCount() || names.Count > len(t.pending) {
		return false
	}
	var digest uint64
	for offset := range names.Count {
		digest += t.getDescription(names.First + offset).id.GetHash()
	}
	return digest == names.Digest
}

// fitNames returns Names.Series with the overflow names in place of those that would exceed the size limit. It detaches
// their counters, so that an ID can get its own name once there is room.
func (t *table) fitNames(data []byte) (fitted []byte, _ error) {
	tableSize := t.size
	for rest := string(data); len(rest) > 0; {
		series, size, err := traffic.ParseSeries(rest[1:])
		if err != nil {
			return nil, err
		}
		entry := []byte(rest[:1+size])
		exceedsLimit := func(sizeLimit int) bool { return len(entry)-1-reservedNameSize > max(sizeLimit-tableSize, 0) }
		if series.Name != traffic.OverflowName && exceedsLimit(t.getOwnSizeLimit()) {
			series.Name = traffic.OverflowName
			entry = traffic.AppendSeries([]byte{encodeFlag(true)}, &series)
		}
		if series.Name == traffic.OverflowName && exceedsLimit(t.sizeLimit) {
			series.Service = model.OtherServices
			entry = traffic.AppendSeries([]byte{encodeFlag(true)}, &series)
		}
		tableSize += len(entry) - 1 - reservedNameSize
		fitted, rest = append(fitted, entry...), rest[1+size:]
	}
	return fitted, nil
}

// addNames takes a result of fitNames.
func (t *table) addNames(data []byte) error {
	for rest := string(data); len(rest) > 0; t.pending = t.pending[1:] {
		series, size, err := traffic.ParseSeries(rest[1:])
		if err != nil || len(t.pending) == 0 {
			return cmp.Or(err, errMalformed)
		}
		number := t.getNamedCount()
		target := t.getDescription(number)
		t.names.WriteString(rest[1:][:size])
		target.key, target.nameEnd, t.size = series.GetKey(), uint32(t.names.Len()), t.size+size-reservedNameSize
		if rest[0] != 0 {
			t.detachCounter(number)
		}
		if owner := t.services[target.id.Service]; owner.namedNumber == 0 && series.Service != model.OtherServices {
			t.services[target.id.Service] = service{owner.counterCount, int32(number + 1)}
		}
		rest = rest[1+size:]
	}
	t.pending, t.unnamedFrom = slices.Clone(t.pending), 0
	for _, pending := range t.pending {
		t.holdAnchor(pending.anchor)
	}
	return nil
}

// detachCounter changes the numbering, so that the nodes declare the counter's ID again.
func (t *table) detachCounter(number int) {
	target := t.getDescription(number)
	t.numbering.Digest -= t.getDigestTerm(number)
	target.isDetached = true
	if hash := target.id.GetHash(); t.numbers[hash] == int32(number) {
		delete(t.numbers, hash)
	}
}
