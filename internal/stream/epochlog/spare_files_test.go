package epochlog

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

const testSalt = 0x5a17

func newRecordBlock(key Key, offset int64, salt uint32, payload []byte) Block {
	block := NewBlock(nil, 0)
	block.AppendRecord(Record{Payload: payload})
	block.SetHeader(key, offset, salt)
	return block
}

// appendBlocks appends a block for each payload, and returns the expected content of the log.
func appendBlocks(t *testing.T, appender *Appender, key Key, payloads ...[]byte) (content []byte) {
	t.Helper()
	for _, payload := range payloads {
		block := newRecordBlock(key, int64(len(content)), testSalt, payload)
		require.NoError(t, appender.Append(key, int64(len(content)), block))
		content = append(append(content, block...), make([]byte, int(block.GetPaddedSize())-len(block))...)
	}
	return content
}

// forgeBlocks returns the payload of a log's first record, in which every further page starts with a block that has a
// valid checksum for key, but not testSalt.
func forgeBlocks(key Key, pageCount int) []byte {
	log := make([]byte, pageCount*blockAlignment)
	for page := 1; page < pageCount; page++ {
		offset := int64(page * blockAlignment)
		forged := []Block{newRecordBlock(key, offset, 1, []byte("forged")), newVersion5Cancellation()}[page%2]
		forged.SetHeader(key, offset, 1)
		copy(log[offset:], forged)
	}
	return log[sequencedHeaderSize+recordHeaderSize:]
}

func TestCrashNeverExposesTheEarlierContentOfAReusedLog(t *testing.T) {
	const pageCount = 12
	for seed := range uint64(300) {
		random, machine := rand.New(rand.NewPCG(seed, 0)), simhost.NewWorld(seed).GetMachine("node")
		var syncedCount, syncedCountAtCrash int
		operationsUntilCrash := -1
		crashOnce := errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationsUntilCrash == 0 {
				machine.Crash()
				syncedCountAtCrash = syncedCount
			}
			operationsUntilCrash--
			return nil
		})
		store, err := Open(errorfs.Wrap(machine.Start().Disk, crashOnce), "/streams", nil)
		require.NoError(t, err)
		appender, released, key := store.NewAppender(), Key{Stream: 1, Epoch: 1}, Key{Stream: 1, Epoch: 2}
		if seed%2 == 0 {
			appendBlocks(t, appender, released, forgeBlocks(key, pageCount))
		} else {
			for page := range int64(pageCount) {
				offset := page * blockAlignment
				require.NoError(t, appender.Append(released, offset, newRecordBlock(released, offset, testSalt, []byte("old"))))
			}
		}
		require.NoError(t, store.RecycleFile(File{released, LogFile}, key.Epoch+1))

		operationsUntilCrash = random.IntN(12)
		var content []byte
		ends := []int{0}
		for ; syncedCount < 4; syncedCount++ {
			block := newRecordBlock(key, int64(len(content)), testSalt, bytes.Repeat([]byte{7}, random.IntN(10000)))
			require.NoError(t, appender.Append(key, int64(len(content)), block))
			content = append(append(content, block...), make([]byte, int(block.GetPaddedSize())-len(block))...)
			ends = append(ends, len(content))
		}
		require.Negative(t, operationsUntilCrash, "the machine did not crash")
		require.EqualValues(t, pageCount*blockAlignment, store.GetStoredBytes(), "the file was not reused")

		restarted, err := Open(machine.Start().Disk, "/streams", nil)
		require.NoError(t, err)
		size, err := restarted.MeasureLog(key)
		require.NoError(t, err)
		require.Contains(t, ends[syncedCountAtCrash:syncedCountAtCrash+2], int(size), "seed %d", seed)
		blocks, _ := restarted.ReadBlocks(key, 0, pageCount*blockAlignment)
		require.True(t, bytes.Equal(content[:size], blocks), "seed %d", seed)
	}
}

func TestLogsReuseOnlyFilesOfAboutThePreviousSize(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir(), nil)
	require.NoError(t, err)
	appender, epoch := store.NewAppender(), model.Epoch(0)
	defer appender.Close()
	// writeEpoch also releases the files of the previous epoch, and returns the size of the new log's file.
	writeEpoch := func(pageCount int) int64 {
		epoch++
		key, previous := Key{Stream: 1, Epoch: epoch}, Key{Stream: 1, Epoch: epoch - 1}
		content := appendBlocks(t, appender, key, bytes.Repeat([]byte{byte(epoch)}, pageCount*blockAlignment-100))
		require.NoError(t, store.WriteIndex(key, make([]byte, blockAlignment)))
		blocks, err := store.ReadBlocks(key, 0, 1<<20)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, blocks))
		if epoch > 1 {
			require.NoError(t, store.RecycleFile(File{previous, LogFile}, epoch+100))
			require.NoError(t, store.RecycleFile(File{previous, IndexFile}, epoch+100))
		}
		store.TrimSpareFiles(time.Hour)
		return store.GetFileSize(File{key, LogFile}) / blockAlignment
	}
	var sizes []int64
	for _, pageCount := range []int{32, 32, 30, 40, 2, 2, 2, 2, 2} {
		sizes = append(sizes, writeEpoch(pageCount))
	}
	require.Equal(t, []int64{32, 32, 32, 40, 32, 2, 2, 2, 2}, sizes)

	store.TrimSpareFiles(0)
	files, err := store.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 2)
	require.EqualValues(t, 3*blockAlignment, store.GetStoredBytes())
}

func TestSpareLogKeepsItsEpochAndIsReusedOnlyBeforeItsLimit(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir(), nil)
	require.NoError(t, err)
	appender := store.NewAppender()
	defer appender.Close()
	writeLog := func(epoch model.Epoch) (epochs []model.Epoch) {
		appendBlocks(t, appender, Key{Stream: 1, Epoch: epoch}, make([]byte, blockAlignment))
		files, err := store.ListFiles()
		require.NoError(t, err)
		for _, file := range files {
			require.True(t, file.MayHaveSpans())
			epochs = append(epochs, file.Epoch)
		}
		return epochs
	}
	writeLog(11)
	writeLog(12)
	writeLog(13)
	for _, epoch := range []model.Epoch{11, 12} {
		require.NoError(t, store.RecycleFile(File{Key{Stream: 1, Epoch: epoch}, LogFile}, 15))
	}
	require.ElementsMatch(t, []model.Epoch{12, 13, 14}, writeLog(14))
	require.ElementsMatch(t, []model.Epoch{12, 13, 14, 15}, writeLog(15))
}
