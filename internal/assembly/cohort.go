package assembly

import (
	"unsafe"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// maxOrdinaryItems is the size of a cohort up to which closing it needs no reserved memory.
	maxOrdinaryItems = 256 << 10
	// closingSizePerItem is the size in bytes of the workspace for each span or run of a trace.
	closingSizePerItem = 184
)

// runAddress locates a run in a retainedEpoch.
type runAddress struct {
	offset uint32
	// slice is an index in retainedEpoch.streams. arrivalOffset is the value that the run itself no longer has.
	slice, arrivalOffset uint16
}

// retainedEpoch is a copy of one epoch's slices, which is kept until the last window that it can
// belong to has closed. In each in-window run, the arrival offset is replaced by the start of the
// run's window, in milliseconds after the start of the epoch in which that window opened.
type retainedEpoch struct {
	summary.Section
	epoch model.Epoch
	// streams has the stream of each slice.
	streams []model.StreamID
	// A window that opened before previousLabelsTo uses summary.Span.PreviousLabel.
	previousLabelsTo model.Time
	rules            model.EpochRules
	// addresses is the memory of the cohortPart values that refer to the epoch.
	addresses []runAddress
}

// cohortPart lists the runs that a cohort has in one epoch, in arrival order.
type cohortPart struct {
	source    *retainedEpoch
	addresses []runAddress
}

// cohort lists the in-window runs of the traces that opened in one epoch.
type cohort struct {
	epoch model.Epoch
	// retained is the copy of epoch, or nil if that has no in-window run.
	retained *retainedEpoch
	parts    []cohortPart
	// newRunCount is the number of classified runs that are not yet in parts.
	newRunCount int
	// itemCount counts the runs and their spans.
	itemCount int
}

// newRetainedEpoch copies input, which has runCount in-window runs. It appends the offset of each slice to
// sliceOffsets.
func newRetainedEpoch(input *epochInput, runCount int, sliceOffsets []uint32) (*retainedEpoch, []uint32) {
	r := &retainedEpoch{
		epoch: input.epoch, rules: input.rules, streams: make([]model.StreamID, len(input.slices)),
		addresses: make([]runAddress, runCount),
	}
	size := 0
	for index, slice := range input.slices {
		r.streams[index], sliceOffsets = slice.Stream, append(sliceOffsets, uint32(size))
		size += len(slice.Runs)
	}
	r.Section = summary.Section{Runs: bufferpool.GetFitted(size), Layout: summary.GetLayout(input.rules)}
	for index, slice := range input.slices {
		copy(r.Runs[sliceOffsets[index]:], slice.Runs)
	}
	if input.rules.Previous != nil {
		r.previousLabelsTo = input.rules.Current.From
	}
	return r, sliceOffsets
}

func (r *retainedEpoch) getRun(address runAddress) summary.Run { return r.Runs[address.offset:] }

// addRun appends one of the newRunCount runs, all of which are in source. The first call takes the
// memory for all from the start of freeAddresses. It returns the rest of freeAddresses.
func (c *cohort) addRun(source *retainedEpoch, address runAddress, freeAddresses []runAddress) []runAddress {
	if c.newRunCount > 0 {
		c.parts = append(c.parts, cohortPart{source: source, addresses: freeAddresses[:0:c.newRunCount]})
		freeAddresses, c.newRunCount = freeAddresses[c.newRunCount:], 0
	}
	part := &c.parts[len(c.parts)-1]
	part.addresses = append(part.addresses, address)
	return freeAddresses
}

func (c *cohort) getMemorySize() int {
	size := cap(c.parts) * int(unsafe.Sizeof(cohortPart{}))
	if c.retained != nil {
		size += cap(c.retained.Runs) + cap(c.retained.addresses)*int(unsafe.Sizeof(runAddress{}))
	}
	return size
}

func (c *cohort) isLarge() bool { return c.itemCount > maxOrdinaryItems }

// getClosingSize returns the memory to reserve for closing c. A large cohort may be a single trace, whose
// fingerprint needs several times the size of its runs.
func (c *cohort) getClosingSize() int {
	return convertToInt(c.isLarge()) * c.itemCount * closingSizePerItem
}
