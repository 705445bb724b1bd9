package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

func addMetadataSpaceProblem(list *problemList, node adminapi.NodeStatus) {
	volume := node.MetadataVolume
	if volume == nil || volume.Level == freespace.LevelNormal.String() {
		return
	}
	severity, effect := adminapi.SeverityWarning, "A shard with a majority of such nodes refuses new data."
	if volume.Level == freespace.LevelCritical.String() {
		severity, effect = adminapi.SeverityCritical, "Its replicas take no new data, so they fall behind."
	}
	list.add(severity, "metadata_volume_full",
		fmt.Sprintf("The metadata volume of %s has only %s free. %s", node.Name, humanize.IBytes(uint64(volume.FreeBytes)), effect),
		"Free or add space on the volume of its --data-dir, or delete objects.")
}
