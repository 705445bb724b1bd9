package health

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func addMetadataEncryptionProblem(list *problemList, node adminapi.NodeStatus) {
	if encryption := node.MetadataEncryption; encryption != nil && encryption.OutdatedFileCount > 0 {
		list.add(adminapi.SeverityWarning, "metadata_encryption_incomplete",
			fmt.Sprintf("%s could not rewrite %d of its metadata files, which are plain or have an earlier key.", node.Name, encryption.OutdatedFileCount),
			"Its log has the cause. Keep --previous-metadata-key-file, and restart the node once that is resolved.")
	}
}
