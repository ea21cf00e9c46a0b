package resources

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// UnmapExecutablePages removes the unmodified pages of the executable from the process, which maps each again at its
// next use. The initialization of all packages touches most pages once, and the kernel reclaims mapped pages last.
func UnmapExecutablePages() {
	executable, pathError := os.Executable()
	mappings, readError := os.ReadFile("/proc/self/smaps")
	if pathError != nil || readError != nil {
		return
	}
	var start, end uintptr
	var permissions string
	for line := range strings.Lines(string(mappings)) {
		switch {
		case strings.HasSuffix(line, " "+executable+"\n"):
			_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		case strings.HasPrefix(line, "Anonymous:"):
			// A modified page, such as one with relocations, is anonymous, and would lose its content.
			if strings.HasPrefix(permissions, "r-") && strings.HasSuffix(line, " 0 kB\n") {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
			}
			permissions = ""
		}
	}
}
