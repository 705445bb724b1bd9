package history

import (
	"slices"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// ReplicaLog is a sequence of listings of all versions at a second site.
type ReplicaLog struct {
	Listings []ReplicaListing `json:"listings"`
	Versions []*ListedVersion `json:"versions"`

	versionsByName map[versionName]*ListedVersion
}

// ReplicaListing describes one listing.
type ReplicaListing struct {
	// CompleteUnixMilli is the latest complete time that either site had reported before the listing began.
	CompleteUnixMilli int64 `json:"complete_unix_milli"`
	EndUnixMilli      int64 `json:"end_unix_milli"`
}

// ListedVersion is a version that ListingCount of the listings from FirstIndex to LastIndex had.
type ListedVersion struct {
	s3client.Version
	FirstIndex   int `json:"first_index"`
	LastIndex    int `json:"last_index"`
	ListingCount int `json:"listing_count"`
}

// Append adds a listing that began after the end of the previous one.
func (l *ReplicaLog) Append(listing ReplicaListing, versions []s3client.Version) {
	if l.versionsByName == nil {
		l.versionsByName = map[versionName]*ListedVersion{}
	}
	for _, version := range versions {
		name := versionName{version.Key, version.VersionID}
		listed := l.versionsByName[name]
		if listed == nil || listed.ETag != version.ETag {
			listed = &ListedVersion{Version: version, FirstIndex: len(l.Listings)}
			l.versionsByName[name], l.Versions = listed, append(l.Versions, listed)
		}
		listed.LastIndex, listed.ListingCount = len(l.Listings), listed.ListingCount+1
	}
	l.Listings = append(l.Listings, listing)
}

// check requires that each listing has only committed versions, has lost only those whose removal has committed,
// and reflects each mutation that was acknowledged before its complete time.
func (l *ReplicaLog) check(history History, changesByKey map[string][]change, failures *violations) {
	removals, versionsByName := history.findRemovals(), map[versionName]*ListedVersion{}
	isRemovedBy := func(name versionName, listing ReplicaListing) bool {
		return slices.Contains(changesByKey[name.key], change{KindRemove, name.versionID, ""}) && removals[name].CallUnixMilli <= listing.EndUnixMilli
	}
	for _, version := range l.Versions {
		name := versionName{version.Key, version.VersionID}
		versionsByName[name] = version
		if !slices.ContainsFunc(changesByKey[name.key], func(committed change) bool {
			return committed.kind != KindRemove && committed.versionID == name.versionID && committed.etag == version.ETag
		}) {
			failures.add("%+v was not committed at the source", *version)
		}
		if version.ListingCount != version.LastIndex-version.FirstIndex+1 {
			failures.add("%+v is absent from a listing between its first and its last", *version)
		}
		if nextIndex := version.LastIndex + 1; nextIndex < len(l.Listings) && !isRemovedBy(name, l.Listings[nextIndex]) {
			failures.add("%+v disappeared without a removal at the source", *version)
		}
	}
	for _, operation := range history {
		if !operation.isMutation() || operation.Outcome != OutcomeOK {
			continue
		}
		// Complete times do not decrease, so the checks above cover the later listings.
		index := slices.IndexFunc(l.Listings, func(listing ReplicaListing) bool { return operation.ReturnUnixMilli <= listing.CompleteUnixMilli })
		if index < 0 {
			continue
		}
		name := versionName{operation.Key, operation.VersionID}
		version, listing := versionsByName[name], l.Listings[index]
		isReflected := version != nil && version.FirstIndex <= index || isRemovedBy(name, listing)
		if operation.Kind == KindRemove {
			isReflected = version == nil || version.LastIndex < index
		}
		if !isReflected {
			failures.add("listing %d lacks a change of version %q that was acknowledged %d ms before its complete time: %s",
				index, name.versionID, listing.CompleteUnixMilli-operation.ReturnUnixMilli, describeOperation(&operation))
		}
	}
}
