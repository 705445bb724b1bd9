package replica

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// testStream sends one body to a Stager.
type testStream struct {
	stager    *Stager
	id        uint64
	body      []byte
	reference chunk.Reference
}

func newTestStream(stager *Stager, id uint64, size int) *testStream {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(body)
	return &testStream{stager, id, body, chunk.NewReference(chunk.ID{}, body)}
}

func (s *testStream) getPosition(index int) *shardrpc.StagingPosition {
	return &shardrpc.StagingPosition{StreamID: s.id, MaxSize: uint32(len(s.body)), Offset: uint32(index * shardrpc.FragmentSize)}
}

func (s *testStream) sendFragment(index int) error {
	return s.stager.addFragment(1, s.getPosition(index), s.body[index*shardrpc.FragmentSize:][:shardrpc.FragmentSize])
}

func (s *testStream) sendRemainder(ctx context.Context, index int, confirmedMask uint64) (stored []byte, err error) {
	request := &shardrpc.StoreRequest{Reference: s.reference, Staged: s.getPosition(index)}
	request.Staged.ConfirmedMask = confirmedMask
	err = s.stager.StoreVerified(ctx, 1, request, buffer.Copy(s.body[index*shardrpc.FragmentSize:]), func(body *buffer.Buffer) error {
		// A late fragment must not change a verified body.
		_ = s.stager.addFragment(1, s.getPosition(index), make([]byte, shardrpc.FragmentSize))
		stored = bytes.Clone(body.Bytes())
		return nil
	})
	return stored, err
}

func TestStagedBodyIsStoredOnlyIfItMatchesItsReference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, stager := rand.New(rand.NewPCG(1, 0)), newStager(chunk.MaxStoredSize)
		for id := range uint64(40) {
			fragmentCount, remainderSize := 1+random.IntN(8), 1+random.IntN(2<<random.IntN(20))
			if id < 2 {
				fragmentCount, remainderSize = chunk.MaxSize/shardrpc.FragmentSize, chunk.BlockSize
			}
			stream, isCorrupt := newTestStream(stager, id, fragmentCount*shardrpc.FragmentSize+remainderSize), id%2 == 1
			if isCorrupt {
				stream.body[random.IntN(len(stream.body))] ^= 1
			}
			var stored []byte
			var err error
			for _, index := range random.Perm(fragmentCount + 1) {
				if index == fragmentCount {
					go func() { stored, err = stream.sendRemainder(t.Context(), index, 0) }()
					time.Sleep(2 * stagingTimeout)
				} else {
					require.NoError(t, stream.sendFragment(index))
				}
			}
			if synctest.Wait(); isCorrupt {
				require.ErrorIs(t, err, chunk.ErrCorrupt)
				require.Nil(t, stored)
			} else {
				require.NoError(t, err)
				require.True(t, bytes.Equal(stream.body, stored))
			}
		}
	})
}

func TestWholeBodyIsStoredOnlyIfItMatchesItsReference(t *testing.T) {
	stream, storedCount := newTestStream(newStager(0), 1, 2*chunk.BlockSize), 0
	sendBody := func() error {
		return stream.stager.StoreVerified(t.Context(), 1, &shardrpc.StoreRequest{Reference: stream.reference}, buffer.Copy(stream.body), func(*buffer.Buffer) error {
			storedCount++
			return nil
		})
	}
	require.NoError(t, sendBody())
	stream.body[chunk.BlockSize] ^= 1
	require.ErrorIs(t, sendBody(), chunk.ErrCorrupt)
	require.Equal(t, 1, storedCount)
}

func TestStagingMemoryIsBoundedAndAbandonedBodiesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stager := newStager(3 * shardrpc.FragmentSize)
		first, second := newTestStream(stager, 1, 2*shardrpc.FragmentSize), newTestStream(stager, 2, 2*shardrpc.FragmentSize)
		require.NoError(t, first.sendFragment(0))
		require.ErrorIs(t, second.sendFragment(0), ErrNotStaged)
		time.Sleep(2 * stagingTimeout)
		_, err := first.sendRemainder(t.Context(), 1, 1)
		require.ErrorIs(t, err, ErrNotStaged)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = newTestStream(stager, 3, 2*shardrpc.FragmentSize).sendRemainder(ctx, 1, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, second.sendFragment(0))
	})
}

func TestExpiredFragmentIsReportedEvenIfItWasNotConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := newTestStream(newStager(3*shardrpc.FragmentSize), 1, 3*shardrpc.FragmentSize)
		require.NoError(t, stream.sendFragment(0))
		time.Sleep(stagingTimeout + time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := stream.sendRemainder(ctx, 2, 0)
		require.ErrorIs(t, err, ErrNotStaged)
		require.ErrorIs(t, stream.sendFragment(1), ErrNotStaged)

		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, stream.stager.bodies)
	})
}

func FuzzStagingPosition(f *testing.F) {
	const size = shardrpc.FragmentSize + 1
	f.Add(uint32(size), uint32(0), uint32(shardrpc.FragmentSize), uint32(size))
	f.Add(uint32(size), uint32(shardrpc.FragmentSize), uint32(0), uint32(1))
	f.Add(uint32(1<<31), uint32(1), uint32(1<<30), uint32(1<<30+1))
	f.Fuzz(func(t *testing.T, maxSize, fragmentOffset, remainderOffset, declaredSize uint32) {
		stream := newTestStream(newStager(4*shardrpc.FragmentSize), 1, size)
		_ = stream.stager.addFragment(1, &shardrpc.StagingPosition{MaxSize: maxSize, Offset: fragmentOffset}, stream.body[:shardrpc.FragmentSize])
		request := &shardrpc.StoreRequest{Reference: stream.reference, Staged: &shardrpc.StagingPosition{MaxSize: maxSize, Offset: remainderOffset}}
		request.Reference.Size = declaredSize
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		err := stream.stager.StoreVerified(ctx, 1, request, buffer.Copy(stream.body[shardrpc.FragmentSize:]), func(*buffer.Buffer) error { return nil })
		isValid := maxSize >= size && maxSize <= 4*shardrpc.FragmentSize && fragmentOffset == 0 && remainderOffset == shardrpc.FragmentSize && declaredSize == size
		require.Equal(t, isValid, err == nil, "error: %v", err)
	})
}
