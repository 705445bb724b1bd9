package spool

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const testReserveBytes = 100 << 20

func runSpool(t *testing.T, test func(*testing.T, *Spool, *disktest.FileSystem)) {
	synctest.Test(t, func(t *testing.T) {
		volume := disktest.New()
		s := Open(Config{FileSystem: volume, Directory: "/spool", Reserve: disk.Reserve{Bytes: testReserveBytes}, Logger: slog.New(slog.DiscardHandler)})
		test(t, s, volume)
		s.Close()
		require.Zero(t, volume.GetOpenFileCount())
	})
}

func listFiles(t *testing.T, s *Spool) []string {
	names, err := s.config.FileSystem.List(s.config.Directory)
	require.NoError(t, err)
	return names
}

func createEntry(t *testing.T, s *Spool, data []byte) *Entry {
	entry, err := s.NewEntry(t.Context(), len(data))
	require.NoError(t, err)
	require.NoError(t, entry.Append(t.Context(), data))
	return entry
}

func TestInterleavedEntriesKeepTheirBytes(t *testing.T) {
	runSpool(t, func(t *testing.T, s *Spool, _ *disktest.FileSystem) {
		const capacity, entryCount = 3*extentSize + buffer.Alignment, 24
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		var entries [entryCount]*Entry
		var contents [entryCount][]byte
		for range 600 {
			index, data := random.IntN(entryCount), make([]byte, random.IntN(160)*buffer.Alignment)
			switch entry := entries[index]; {
			case entry == nil:
				var err error
				entries[index], err = s.NewEntry(t.Context(), capacity)
				require.NoError(t, err)
			case len(contents[index])+len(data) <= capacity:
				_, _ = source.Read(data)
				require.NoError(t, entry.Append(t.Context(), data))
				contents[index] = append(contents[index], data...)
			default:
				actual := buffer.Get(len(contents[index]))
				require.NoError(t, entry.ReadAll(t.Context(), actual))
				require.True(t, bytes.Equal(contents[index], actual.Bytes()))
				entry.Release()
				entries[index], contents[index] = nil, nil
			}
			time.Sleep(idleTimeout / 3)
		}
		require.LessOrEqual(t, len(listFiles(t, s)), 2)
		for _, entry := range entries {
			entry.Release()
		}
		time.Sleep(2 * idleTimeout)
		require.Empty(t, listFiles(t, s))
	})
}

func TestSpoolLeavesTheReserveAndHalfOfTheOtherSpace(t *testing.T) {
	runSpool(t, func(t *testing.T, s *Spool, volume *disktest.FileSystem) {
		volume.SetCapacity(2*testReserveBytes + 6*fileSize)
		_, err := s.NewEntry(t.Context(), 3*fileSize+1)
		require.ErrorIs(t, err, disk.ErrNoSpace)
		_, err = s.NewEntry(t.Context(), 3*fileSize)
		require.NoError(t, err)
		usage, err := volume.GetUsage(s.config.Directory)
		require.NoError(t, err)
		require.EqualValues(t, 2*testReserveBytes+3*fileSize, usage.FreeBytes)
	})
}

func TestFilesHoldNoPlaintextAndNoRepeatedKeyStream(t *testing.T) {
	runSpool(t, func(t *testing.T, s *Spool, _ *disktest.FileSystem) {
		zeros, stored := make([]byte, 2*extentSize), buffer.Get(buffer.Alignment).Bytes()
		isSeen := map[string]bool{string(zeros[:len(stored)]): true}
		for _, location := range append(createEntry(t, s, zeros).extents, createEntry(t, s, zeros).extents...) {
			require.NoError(t, location.file.ReadAt(int64(location.index*extentSize), stored))
			require.False(t, isSeen[string(stored)])
			isSeen[string(stored)] = true
		}
	})
}

func TestCorruptEntryIsDetected(t *testing.T) {
	runSpool(t, func(t *testing.T, s *Spool, _ *disktest.FileSystem) {
		entry := createEntry(t, s, make([]byte, extentSize))
		require.NoError(t, entry.extents[0].file.WriteAt(buffer.Alignment, buffer.Copy(make([]byte, buffer.Alignment)).Bytes()))
		require.ErrorContains(t, entry.ReadAll(t.Context(), buffer.Get(extentSize)), "checksum")
	})
}

func TestOpenRemovesOnlyTheFilesOfACrashedProcess(t *testing.T) {
	runSpool(t, func(t *testing.T, s *Spool, volume *disktest.FileSystem) {
		createEntry(t, s, make([]byte, extentSize))
		other, err := volume.Create("/spool/notes.txt")
		require.NoError(t, err)
		require.NoError(t, other.Close())
		require.Len(t, listFiles(t, s), 2)
		require.Equal(t, []string{"notes.txt"}, listFiles(t, Open(s.config)))
	})
}
