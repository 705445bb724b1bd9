package clients

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentedReplicationKeepsTheHistory(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	first, second, blocks := startSite(t, t.TempDir()), startSite(t, t.TempDir()), readShellBlocks(t, "replication.md")
	require.Len(t, blocks, 5)
	source, replica := openVersionedStore(first.target), openVersionedStore(second.target)
	first.runCommands("kavrel bucket create photos")
	source.putText("unversioned", "text")
	first.runCommands(fmt.Sprintf("SECOND_ENDPOINT=%s SECOND_ACCESS_KEY=%s SECOND_SECRET_KEY=%s\n", second.endpoint, second.AccessKey, second.SecretKey)+blocks[0], blocks[1])
	first.requireStatus(http.StatusOK, http.MethodPut, "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	source.writeHistory()
	source.remove("edited", source.listVersions("edited")[3].VersionID)
	first.runCommands("kavrel replication wait photos")
	require.Equal(t, source.describeHistory(true), replica.describeHistory(true))
	require.Contains(t, first.runCommands("aws s3api head-object --bucket photos --key video"), `"ReplicationStatus": "COMPLETED"`)
	require.Contains(t, first.runCommands(blocks[2]), "State    active")
	require.Contains(t, first.runCommands(blocks[3]), "sent 0 that were missing or different. 0 versions are only at the remote")

	first.runCommands(blocks[4])
	extraID := source.listVersions("edited")[0].VersionID
	source.remove("edited", extraID)
	source.putText("later", "text")
	output := first.runCommands("kavrel replication add photos --remote second", "kavrel replication verify photos")
	require.Contains(t, output, "extra "+extraID+" edited\n")
	require.Equal(t, source.describeVersion("later", ""), replica.describeVersion("later", ""))
	require.Len(t, replica.listVersions(""), len(source.listVersions(""))+1)
}
