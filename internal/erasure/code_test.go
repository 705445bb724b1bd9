package erasure

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestParseCode(t *testing.T) {
	code, err := ParseCode("8+4")
	require.NoError(t, err)
	require.Equal(t, Code{CodecCauchy, 8, 4}, code)
	for text, expected := range map[string]string{
		"": "expected K+M", "8": "expected K+M", "8++4": "expected K+M", "+8+4": "expected K+M", "8+-4": "expected K+M",
		" 8+4": "expected K+M", "0x8+4": "expected K+M", "8+4+2": "expected K+M", "99999999999999999999+4": "expected K+M",
		"1+1": "expected at least 2", "8+0": "expected 1 to 8", "2+3": "expected 1 to 2", "29+4": "at most 32",
	} {
		_, err := ParseCode(text)
		require.ErrorContains(t, err, expected, "text %q", text)
	}
	require.ErrorContains(t, Code{2, 8, 4}.Validate(), "codec 2 is unknown")
}

func FuzzParseCode(f *testing.F) {
	for _, text := range []string{"8+4", "16+16", "08+04", "2+1", "auto", "8+", "65536+1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		code, err := ParseCode(text)
		if err != nil {
			require.Zero(t, code)
			return
		}
		require.Regexp(t, fmt.Sprintf(`^0*%d\+0*%d$`, code.DataCount, code.ParityCount), text)
		reparsed, err := ParseCode(code.String())
		require.NoError(t, err)
		require.Equal(t, code, reparsed)
		stripe, bodies := encodeStripe(t, code, [][]byte{[]byte(text)})
		require.NoError(t, verifyParity(t, stripe, bodies))
	})
}

func makeTopology(nodeCounts ...int) Topology {
	topology := Topology{}
	for index, count := range nodeCounts {
		topology[fmt.Sprint("zone", index)] = count
	}
	return topology
}

func TestChooseCode(t *testing.T) {
	for _, test := range []struct {
		nodeCounts []int
		code       string
		zoneLimit  int
	}{
		{[]int{15, 15, 15, 15, 15, 15}, "8+4", 2},
		{[]int{2, 2, 2, 2, 2, 2}, "8+4", 2},
		{[]int{15, 15, 15, 15, 15, 1}, "8+4", 3},
		{[]int{3, 3, 3, 3}, "8+4", 3},
		{[]int{2, 2, 2, 2, 2}, "6+4", 2},
		{[]int{30, 30, 30}, "5+4", 3},
		{[]int{3, 3, 2}, "4+4", 3},
	} {
		topology := makeTopology(test.nodeCounts...)
		code, err := topology.ChooseCode()
		require.NoError(t, err)
		require.Equal(t, test.code, code.String(), "zones %v", test.nodeCounts)
		limit, err := topology.ComputeZoneLimit(code)
		require.NoError(t, err)
		require.Equal(t, test.zoneLimit, limit, "zones %v", test.nodeCounts)
	}
	_, err := makeTopology(1, 1, 1, 1, 1, 1).ChooseCode()
	require.ErrorContains(t, err, "needs 8 storage nodes, of which at most 3 count in each zone; the cluster has 6 that count")
	_, err = makeTopology(50, 50).ChooseCode()
	require.ErrorContains(t, err, "in 2 of at least 3 zones")
	_, err = makeTopology(4, 4, 3).ComputeZoneLimit(Code{CodecCauchy, 8, 4})
	require.EqualError(t, err, "erasure code 8+4 needs 12 storage nodes, and the cluster has 11")
}

func TestChosenCodeIsTheCheapestThatSurvivesAZoneAndANode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := makeTopology(rapid.SliceOfN(rapid.IntRange(1, 5), 0, 8).Draw(t, "nodeCounts")...)
		var expected Code
		for dataCount := 4; dataCount <= 8; dataCount++ {
			code := Code{CodecCauchy, dataCount, 4}
			if limit, err := topology.ComputeZoneLimit(code); err == nil && code.GetSlotCount()-limit-1 >= dataCount {
				expected = code
			}
		}
		code, err := topology.ChooseCode()
		require.Equal(t, expected, code)
		require.Equal(t, expected == Code{}, err != nil)
	})
}

func TestTopologyCountsAbsentNodesButNoLeavingOnes(t *testing.T) {
	m := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{
		1: {Zone: "a"}, 2: {Zone: "a", IsDown: true}, 3: {Zone: "b", State: cluster.NodeLost},
		4: {Zone: "c", IsGatewayOnly: true}, 5: {Zone: "c", State: cluster.NodeGone},
		6: {Zone: "c", State: cluster.NodeDraining}, 7: {Zone: "c", State: cluster.NodeLost, IsDrainRequested: true},
	}}
	require.Equal(t, Topology{"a": 2, "b": 1}, NewTopology(m))
}
