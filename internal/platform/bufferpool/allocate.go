package bufferpool

import "unsafe"

// HugePageSize is the size of a transparent huge page.
const HugePageSize = 2 << 20

// AllocateTable is make for a slice that is accessed at random. It uses AllocateHugePages if the elements fill whole
// huge pages.
func AllocateTable[Element any](length int) []Element {
	elementSize := int(unsafe.Sizeof(*new(Element)))
	size := length * elementSize
	if size == 0 || size%HugePageSize != 0 || HugePageSize%elementSize != 0 {
		return make([]Element, length)
	}
	return AllocateHugePages[Element](size)
}

// AllocateHugePages returns the zero elements that fit in size bytes, a multiple of HugePageSize. They are backed by
// transparent huge pages where the system allows it. A direct write then pins few pages, and copies and random accesses
// miss the TLB less (journal/read-batching.md, journal/template-log.md).
func AllocateHugePages[Element any](size int) []Element {
	elementSize := int(unsafe.Sizeof(*new(Element)))
	elements := make([]Element, (size+HugePageSize+elementSize-1)/elementSize)
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), size+HugePageSize)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % HugePageSize)
	adviseHugePages(memory, memory[start:][:size])
	end := (start + size) / elementSize
	return elements[(start+elementSize-1)/elementSize : end : end]
}
