package host_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// Each seed draws the error of a bad sector, the time that its read takes, and whether the fault ends early.
func TestReadErrorIsDamageExactlyIfItLasts(t *testing.T) {
	codes := []error{syscall.EIO, syscall.ENODATA, syscall.EUCLEAN, syscall.EBADMSG, syscall.EILSEQ, syscall.ETIMEDOUT}
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			code, delay := codes[random.IntN(len(codes))], time.Duration(random.Int64N(1<<random.IntN(39)))
			machine := simhost.NewWorld(seed).GetMachine("node")
			disk := machine.Start().Disk
			require.NoError(t, host.WriteFile(disk, "/file", []byte("content")))
			machine.AddFaultySector("/file", 0, delay, code)
			machine.SetSyncLatency(simhost.Latency{Max: delay})
			isTransient, startTime := random.IntN(2) == 0, time.Now()
			// One read that fails after a long time is no evidence either: the disk may have been unreachable.
			duration := max(host.LastingErrorTime, delay) - time.Duration(1+random.Int64N(int64(time.Second)))
			if isTransient {
				machine.SetSyncLatency(simhost.Latency{})
				defer time.AfterFunc(duration, machine.RemoveBadSectors).Stop()
			}
			defer time.AfterFunc(host.LastingErrorTime+2*time.Second+12*delay, machine.RemoveBadSectors).Stop()
			data, err := host.ReadFileOrDetectDamage(disk, "/file")
			if isTransient && err == nil {
				require.Equal(t, "content", string(data))
				return
			}
			require.ErrorIs(t, err, host.ErrDamagedFile, "seed %d", seed)
			require.ErrorIs(t, err, code)
			require.GreaterOrEqual(t, time.Since(startTime), delay+host.LastingErrorTime, "seed %d", seed)
			require.False(t, isTransient, "seed %d: an error of %v counts as damage", seed, duration)
		})
	}
}

func TestErrorOfTheWholeDiskOrOfTheProcessIsNoDamage(t *testing.T) {
	for _, code := range []error{syscall.EIO, syscall.ENODATA, syscall.EMFILE, syscall.EACCES} {
		machine := simhost.NewWorld(1).GetMachine("node")
		disk := machine.Start().Disk
		require.NoError(t, host.WriteFile(disk, "/file", []byte("content")))
		machine.SetDiskError(code)
		_, err := host.ReadFileOrDetectDamage(disk, "/file")
		require.ErrorIs(t, err, code)
		require.NotErrorIs(t, err, host.ErrDamagedFile)
	}
}
