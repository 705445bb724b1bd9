package shard

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// SpaceUse classifies a command for a metadata volume that is nearly full.
// The zero value describes a command that needs little space, and that a deletion or its collection may depend on.
type SpaceUse struct {
	// AddsData means that such commands can enlarge a shard without bound.
	AddsData bool
	// DeletedKeyBytes is the total length of the keys whose versions the command deletes. A deletion needs a multiple of
	// it for its entry and its tombstones until a compaction frees any space.
	DeletedKeyBytes int
	// AddsDeleteMarker means that a client's deletion frees nothing for some key, and stores a new version instead.
	AddsDeleteMarker bool
}

// GetSpaceUse returns the classification of command.
func GetSpaceUse(command *object.Command) SpaceUse {
	return findOperation(command, cluster.SupportedVersion).getSpaceUse(command)
}

func useBoundedSpace(*object.Command) SpaceUse { return SpaceUse{} }

func useUnboundedSpace(*object.Command) SpaceUse { return SpaceUse{AddsData: true} }

// getUpdateSpaceUse admits what may have to precede a deletion, such as the end of a legal hold.
func getUpdateSpaceUse(command *object.Command) SpaceUse {
	return SpaceUse{AddsData: len(command.UpdateVersion.Tags) > 0}
}

func getDeleteSpaceUse(command *object.Command) (use SpaceUse) {
	for _, item := range command.Delete.Items {
		use.DeletedKeyBytes += len(item.Key)
		use.AddsDeleteMarker = use.AddsDeleteMarker || item.VersionID == 0 && command.Bucket.Versioning == cluster.VersioningEnabled
	}
	return use
}

// getExpireSpaceUse cannot tell which versions are current, so Planner.SkipsDeleteMarkers applies in place of AddsDeleteMarker.
func getExpireSpaceUse(command *object.Command) (use SpaceUse) {
	for _, version := range command.Expire.Versions {
		use.DeletedKeyBytes += len(version.Key)
	}
	return use
}
