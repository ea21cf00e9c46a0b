//go:build linux

// Command diskwrites measures the CPU cost of durable appends in several modes: go run . DIRECTORY.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	fileCount      = 12
	writesPerFile  = 100
	commitInterval = 2 * time.Millisecond
)

type mode struct {
	name                       string
	flags                      int
	isRecycled, isPreallocated bool
}

func main() {
	modes := []mode{
		{name: "buffered"},
		{name: "buffered, recycled", isRecycled: true},
		{name: "direct", flags: syscall.O_DIRECT},
		{name: "direct, preallocated", flags: syscall.O_DIRECT, isPreallocated: true},
		{name: "direct, recycled", flags: syscall.O_DIRECT, isRecycled: true},
		{name: "direct, recycled, O_DSYNC", flags: syscall.O_DIRECT | syscall.O_DSYNC, isRecycled: true},
	}
	for _, blockSize := range []int{64 << 10, 384 << 10, 1536 << 10} {
		block := make([]byte, blockSize)
		for index := range block {
			block[index] = byte(index * 31)
		}
		for _, mode := range modes {
			if mode.isRecycled {
				writeFiles(mode, block)
			}
			start := getCPUTime()
			latency := writeFiles(mode, block)
			cpuTime := getCPUTime() - start
			for index := range fileCount {
				check(os.Remove(getPath(index)))
			}
			if !mode.isRecycled {
				cpuTime = getCPUTime() - start
			}
			const writeCount = fileCount * writesPerFile
			fmt.Printf("%5d KiB  %-26s %4d µs CPU per commit, %5d µs latency\n", blockSize>>10, mode.name,
				cpuTime.Microseconds()/writeCount, latency.Microseconds()/writeCount)
		}
	}
}

func writeFiles(mode mode, block []byte) (totalLatency time.Duration) {
	for index := range fileCount {
		file, err := os.OpenFile(getPath(index), os.O_CREATE|os.O_WRONLY|mode.flags, 0o600)
		check(err)
		if mode.isPreallocated {
			check(syscall.Fallocate(int(file.Fd()), 0, 0, int64(writesPerFile*len(block))))
		}
		for range writesPerFile {
			start := time.Now()
			_, err := file.Write(block)
			check(err)
			if mode.flags&syscall.O_DSYNC == 0 {
				check(syscall.Fdatasync(int(file.Fd())))
			}
			totalLatency += time.Since(start)
			time.Sleep(commitInterval - time.Since(start))
		}
		check(file.Close())
	}
	return totalLatency
}

func getPath(index int) string { return filepath.Join(os.Args[1], fmt.Sprint("diskwrites-", index)) }

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
