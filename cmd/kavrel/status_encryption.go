package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// describeMetadataKeys returns a line for each metadata key with the nodes that need it, and one for the nodes that may need
// any key. No node knows which key the operator means to retire, so no line says that a rotation is complete.
func describeMetadataKeys(nodes []adminapi.NodeStatus) (lines []string) {
	namesByKeyID := map[string][]string{}
	var uncertainNames []string
	for _, node := range nodes {
		encryption := node.MetadataEncryption
		if encryption != nil {
			namesByKeyID[encryption.KeyID] = append(namesByKeyID[encryption.KeyID], node.Name)
		}
		if !node.IsAnswering || encryption != nil && encryption.OutdatedFileCount > 0 {
			uncertainNames = append(uncertainNames, node.Name)
		}
	}
	for _, keyID := range slices.Sorted(maps.Keys(namesByKeyID)) {
		lines = append(lines, fmt.Sprintf("key %s is needed by %s", keyID, strings.Join(namesByKeyID[keyID], ", ")))
	}
	if len(lines) > 0 && len(uncertainNames) > 0 {
		lines = append(lines, "any earlier key may be needed by "+strings.Join(uncertainNames, ", "))
	}
	return lines
}
