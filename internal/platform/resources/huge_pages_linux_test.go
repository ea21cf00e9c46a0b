package resources

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapsingMakesNoReleasedPageResident(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 5*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	aligned := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:][:4*hugePageSize]
	for offset := range aligned {
		aligned[offset] = 1
	}
	require.NoError(t, unix.Madvise(aligned[2*hugePageSize:][:os.Getpagesize()], unix.MADV_DONTNEED))
	start := uintptr(unsafe.Pointer(&aligned[0]))
	expected := []addressRange{{start, start + 2*hugePageSize}, {start + 3*hugePageSize, start + 4*hugePageSize}}

	collapseResidentPages()
	require.Equal(t, expected, listResidentRanges(addressRange{start, start + 4*hugePageSize}))
}

func TestOnlyWritableAnonymousMappingsAreListed(t *testing.T) {
	const mappings = `00400000-01000000 r-xp 00000000 fd:00 77 /usr/bin/flowdedup
01000000-02000000 rw-p 00c00000 fd:00 77 /usr/bin/flowdedup
c000100000-c000900000 rw-p 00000000 00:00 0 [anon: Go: heap]
c000900000-c004000000 ---p 00000000 00:00 0 [anon: Go: heap reservation]
7f0000001000-7f0000041000 rw-p 00000000 00:00 0 
`
	require.Equal(t, []addressRange{{0xc000200000, 0xc000800000}}, listAnonymousMappings(mappings))
}
