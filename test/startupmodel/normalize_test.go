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
		lineages := append(make([]*uint8, 0, 16), &v.disk.lineage, &v.disk.token.lineage, &v.plannedToken.lineage, &v.image.lineage, &v.image.token.lineage, &v.predecessor)
		for peerIndex := range s.voters {
			peer := &s.voters[peerIndex]
			lineages = append(lineages, &peer.disk.records[index], &peer.image.records[index])
			for _, held := range [...]*token{&peer.disk.token, &peer.image.token, &peer.plannedToken} {
				if held.holderLineages[index] != 0 {
					lineages = append(lineages, &held.holderLineages[index])
				}
			}
		}
		if s.delayedRequest.from == index {
			lineages = append(lineages, &s.delayedRequest.expectedRecord, &s.delayedRequest.lineage)
		}
		renameIDs(lineages...)
		series := append(make([]*uint8, 0, 8), &v.disk.position.series, &v.image.position.series, &v.markers[0].series, &v.markers[1].series)
		stored := listStoredTickets(s, index)
		for _, held := range stored {
			// A ticket whose redeemer no longer exists cannot be redeemed again.
			if *held.ticket == 0 || *held.redeemer != 0 && !slices.ContainsFunc(series, func(id *uint8) bool { return *id == *held.redeemer }) {
				*held.ticket, *held.redeemer = 0, 0
			}
			series = append(series, held.redeemer)
		}
		normalizeTickets(v, stored)
		for witness := range s.isLoaded {
			s.isLoaded[witness][index] = s.isLoaded[witness][index] && s.tickets[witness][index] != 0 && s.redeemers[witness][index] == 0
		}
		renameIDs(series...)
		compressCounts(&v.disk.position.count, &v.image.position.count, &v.markers[0].count, &v.markers[1].count)
	}
}

type storedTicket struct{ ticket, redeemer *uint8 }

// listStoredTickets returns the tickets of the voter at index in every runtime directory, and those on a disk or copy.
func listStoredTickets(s *state, index uint8) []storedTicket {
	stored := make([]storedTicket, 0, nodeCount+2*voterCount)
	for witness := range s.tickets {
		stored = append(stored, storedTicket{&s.tickets[witness][index], &s.redeemers[witness][index]})
	}
	for witness := range s.voters {
		for _, d := range [...]*disk{&s.voters[witness].disk, &s.voters[witness].image} {
			if d.hasSavedTickets {
				stored = append(stored, storedTicket{&d.savedTickets[index], &d.savedRedeemers[index]})
			}
		}
	}
	return stored
}

// normalizeTickets drops the stored tickets that no token of v names, and renames the others.
func normalizeTickets(v *voter, stored []storedTicket) {
	tickets := append(make([]*uint8, 0, 16), &v.disk.token.ticket, &v.image.token.ticket, &v.plannedToken.ticket)
	for _, held := range stored {
		if ticket := held.ticket; *ticket != *tickets[0] && *ticket != *tickets[1] && *ticket != *tickets[2] {
			*ticket, *held.redeemer = 0, 0
		} else if *ticket != 0 {
			tickets = append(tickets, ticket)
		}
	}
	renameIDs(tickets...)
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
