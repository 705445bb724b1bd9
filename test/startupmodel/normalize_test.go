package startupmodel

import "slices"

const (
	firstDrawnID = 100
	// maxCountGap is the smallest difference of two sync counts that one start cannot close.
	maxCountGap = 3
)

// normalizeState maps states that differ only in their random IDs and absolute sync counts to one.
func normalizeState(s *state) {
	for index := range s.voters {
		if v := &s.voters[index]; s.remainingStops == 0 && v.isRunning {
			// No later step reads these.
			v.image, v.markers[1], v.plannedToken = disk{}, position{}, token{}
		}
	}
	for index := range uint8(voterCount) {
		v := &s.voters[index]
		lineages := append(make([]*uint8, 0, 16), &v.disk.lineage, &v.disk.token.lineage, &v.plannedToken.lineage, &v.image.lineage, &v.image.token.lineage)
		for peerIndex := range s.voters {
			peer := &s.voters[peerIndex]
			lineages = append(lineages, &peer.disk.records[index], &peer.image.records[index])
			for _, held := range [...]*token{&peer.disk.token, &peer.image.token, &peer.plannedToken} {
				if held.lineage != 0 && held.holder == index {
					lineages = append(lineages, &held.holderLineage)
				}
			}
		}
		if s.delayedRequest.from == index {
			lineages = append(lineages, &s.delayedRequest.expectedRecord, &s.delayedRequest.lineage)
		}
		renameIDs(lineages...)
		renameIDs(&v.disk.position.series, &v.image.position.series, &v.markers[0].series, &v.markers[1].series)
		compressCounts(&v.disk.position.count, &v.image.position.count, &v.markers[0].count, &v.markers[1].count)
	}
}

// renameIDs numbers the non-zero ids in the order of their first occurrence.
func renameIDs(ids ...*uint8) {
	seen := make([]uint8, 1, 16)
	for _, id := range ids {
		if !slices.Contains(seen, *id) {
			seen = append(seen, *id)
		}
		*id = uint8(slices.Index(seen, *id))
	}
}

// compressCounts keeps the order of the non-zero counts, and their differences up to maxCountGap.
func compressCounts(counts ...*uint8) {
	slices.SortFunc(counts, func(first, second *uint8) int { return int(*first) - int(*second) })
	var original, compressed uint8
	for _, count := range counts {
		gap := min(*count-original, maxCountGap)
		if original == 0 {
			gap = min(gap, 1)
		}
		original, compressed = *count, compressed+gap
		*count = compressed
	}
}
