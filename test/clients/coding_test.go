package clients

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestDocumentedTransitionsSurviveFourWipedBodyDisks(t *testing.T) {
	requireProgram(t, "aws", "--version")
	t.Parallel()
	config := localcluster.Config{Binary: sharedCluster.GetConfig().Binary, Directory: t.TempDir(), NodeCount: 8, ShardCount: 2}
	config.Environment = []string{localcluster.SmallReserveVariable}
	require.NoError(t, config.ChooseFreeAddresses())
	cluster, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(t.Context()))
	s := site{target{t, cluster.GetConfig().Credentials, cluster.GetNode(0).GetEndpoint(), "photos"}, cluster.GetNode(0), t.TempDir()}
	// The file fills one stripe of 4+4, so that no chunk waits for others.
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "video.mp4"), generateData(16<<20), 0o600))
	blocks := readShellBlocks(t, "erasure-coding.md")
	require.Len(t, blocks, 3)

	s.runCommands("kavrel bucket create photos", "aws s3 cp video.mp4 s3://photos/originals/video.mp4", ": > empty", "aws s3 cp empty s3://photos/standard.txt")
	require.Contains(t, s.runCommands(blocks[0]), `"STANDARD_IA"`)
	s.runCommands(blocks[1])
	require.Eventually(t, func() bool {
		var status adminapi.Status
		return cluster.ReadStatus(t.Context(), &status) == nil && status.Coding != nil && status.Coding.ChunkCount == 8
	}, 3*time.Minute, 200*time.Millisecond)
	require.JSONEq(t, `["STANDARD_IA", "STANDARD_IA", "STANDARD"]`, s.runCommands("aws s3api list-objects-v2 --bucket photos --query 'Contents[].StorageClass'"))
	output := s.runCommands(blocks[2])
	require.Contains(t, output, "Coding   4+4; 32 MiB coded in 64 MiB")
	require.Contains(t, output, "8 of 8")

	s.runCommands("aws s3 cp s3://photos/archive/video.mp4 s3://photos/copy.mp4 --storage-class GLACIER")
	require.Eventually(t, func() bool {
		var status adminapi.Status
		return cluster.ReadStatus(t.Context(), &status) == nil && status.Coding.ChunkCount == 12
	}, 3*time.Minute, 200*time.Millisecond)
	wiped := cluster.ListNodes()[4:]
	for _, node := range wiped {
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "bodies")))
	}
	for _, node := range wiped {
		require.NoError(t, node.Start(t.Context()))
	}
	for _, key := range []string{"archive/video.mp4", "originals/video.mp4", "copy.mp4"} {
		s.runCommands("aws s3 cp s3://photos/" + key + " - | cmp - video.mp4")
	}
	s.runCommands("kavrel wait-healed --timeout 3m", "kavrel verify")
}
