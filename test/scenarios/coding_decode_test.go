package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// describeRebuild returns the rebuild of slot 0 of the first stripe, as if no node had that fragment.
func (f *fixture) describeRebuild() *fragments.Decoding {
	stripe := f.listStripes()[0]
	sources := fragments.ListHolders(f.GetMap(), onlyShard, stripe.Code)
	sources[0] = nil
	return &fragments.Decoding{DecodeRequest: fragments.DecodeRequest{Shard: onlyShard, Stripe: stripe, Sources: sources, Priority: 1}}
}

func TestDecodeSkipsAndReportsACorruptSource(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, 8<<10)
		// A node always decodes from its own fragment.
		decoding, decoder := f.describeRebuild(), f.listHolders()[1]
		f.rotFragment(decoder, decoding.Stripe.ID.GetFragmentID(1))
		body, err := decoder.GetNode().Fragments.DecodeFragment(t.Context(), decoding)
		require.NoError(t, err)
		defer body.Release()
		require.NoError(t, decoding.Stripe.GetReference(0).Verify(body.Bytes()))
		require.Equal(t, 1, f.getMetric(decoder, "kavrel_coding_bad_fragments_total"))
		f.waitUntil("the corrupt fragment is rebuilt", healTimeout, func() bool { return f.getMetric(decoder, "kavrel_coding_rebuilt_fragments_total") == 1 })
		f.requireStripesHealed()
	})
}

func TestRebuildAvoidsASlowHolder(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		const decodeCount = 100
		f.putCodedObjects(3, 8<<10)
		decoding, holders := f.describeRebuild(), f.listHolders()
		var slowReadCount atomic.Int64
		holders[1].SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
			if volume == simcluster.VolumeBodies && operation == disktest.OpRead {
				slowReadCount.Add(1)
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
		for range decodeCount {
			body, err := holders[0].GetNode().Fragments.FetchFragment(t.Context(), decoding)
			require.NoError(t, err)
			body.Release()
		}
		// A random choice of the sources would give about 70, and one of the decoder 25.
		require.Less(t, slowReadCount.Load(), int64(15))
	})
}
