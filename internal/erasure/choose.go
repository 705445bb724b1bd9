package erasure

import (
	"fmt"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// The automatic codes are 4+4 to 8+4. With less parity, the cheapest codes are less durable than three copies, and
// each further data slot adds a read to every rebuild and degraded read (journal/erasure-code-choice.md).
const (
	autoParityCount  = 4
	minAutoDataCount = autoParityCount
	maxAutoDataCount = 8
)

// Topology is the number of nodes in each zone that may hold fragments.
type Topology map[string]int

// NewTopology counts the storage nodes of m that are not leaving. Nodes that are down or lost count, so that an
// outage changes neither the code nor the zone limit.
func NewTopology(m *cluster.Map) Topology {
	topology := Topology{}
	for _, node := range m.Nodes {
		isLeaving := node.State == cluster.NodeGone || node.State == cluster.NodeDraining || node.IsDrainRequested
		if !node.IsGatewayOnly && !isLeaving {
			topology[node.Zone]++
		}
	}
	return topology
}

// countSlots returns how many fragments of a stripe fit with one on a node and zoneLimit in a zone.
func (t Topology) countSlots(zoneLimit int) (count int) {
	for _, nodeCount := range t {
		count += min(nodeCount, zoneLimit)
	}
	return count
}

// ComputeZoneLimit returns the fragments of a stripe in its fullest zone when they are spread as evenly as possible.
// It returns an error if there are fewer nodes than slots.
func (t Topology) ComputeZoneLimit(code Code) (int, error) {
	slotCount := code.GetSlotCount()
	for limit := 1; limit <= slotCount; limit++ {
		if t.countSlots(limit) >= slotCount {
			return limit, nil
		}
	}
	return 0, fmt.Errorf("erasure code %s needs %d storage nodes, and the cluster has %d", code, slotCount, t.countSlots(slotCount))
}

// GetSafeZoneLimit returns the most fragments in a zone with which a stripe survives that zone and one more failure.
func (c Code) GetSafeZoneLimit() int { return c.ParityCount - 1 }

// ChooseCode returns the code for "erasure-code auto": the cheapest automatic code that survives the loss of a zone
// and one more node. The error tells an operator why the cluster keeps three copies.
func (t Topology) ChooseCode() (Code, error) {
	code := Code{CodecCauchy, minAutoDataCount, autoParityCount}
	zoneLimit := code.GetSafeZoneLimit()
	slotCount := t.countSlots(zoneLimit)
	if expectedCount := code.GetSlotCount(); slotCount < expectedCount {
		return Code{}, fmt.Errorf("to survive the loss of a zone and one more node, erasure coding needs %d storage nodes, "+
			"of which at most %d count in each zone; the cluster has %d that count, in %d of at least %d zones",
			expectedCount, zoneLimit, slotCount, len(t), (expectedCount+zoneLimit-1)/zoneLimit)
	}
	code.DataCount = min(slotCount-code.ParityCount, maxAutoDataCount)
	return code, nil
}

// SelectCode returns the code of new stripes under the settings of m. The error tells an operator why there is none.
func SelectCode(m *cluster.Map) (Code, error) {
	topology := NewTopology(m)
	if m.Settings.ErasureCode == 0 {
		return topology.ChooseCode()
	}
	code := NewCode(m.Settings.ErasureCode)
	if _, err := topology.ComputeZoneLimit(code); err != nil {
		return Code{}, err
	}
	return code, nil
}

// autoSetting is the text of the setting whose code ID is zero.
const autoSetting = "auto"

// ParseSetting returns the cluster.Settings.ErasureCode for "auto" or K+M.
func ParseSetting(text string) (cluster.CodeID, error) {
	if strings.EqualFold(text, autoSetting) {
		return 0, nil
	}
	code, err := ParseCode(text)
	return code.GetID(), err
}

// FormatSetting is the inverse of ParseSetting.
func FormatSetting(id cluster.CodeID) string {
	if id == 0 {
		return autoSetting
	}
	return id.String()
}
