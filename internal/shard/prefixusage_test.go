package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// sumPrefixUsage computes the usage of each prefix of f.bucket from listings. The empty prefix is the whole bucket.
func (f *fixture) sumPrefixUsage() map[string]object.Usage {
	sums := map[string]object.Usage{}
	addUsage := func(key string, usage object.Usage) {
		sums[""] = sums[""].Add(usage)
		if prefix := object.GetTopLevelPrefix(key); prefix != "" {
			sums[prefix] = sums[prefix].Add(usage)
		}
	}
	for _, entry := range f.listAll(object.ListQuery{Kind: object.ListVersions, Limit: object.MaxPageSize}) {
		if !entry.Version.IsDeleteMarker {
			addUsage(entry.Key, object.Usage{VersionCount: 1, VersionBytes: entry.Version.Size})
		}
	}
	for _, entry := range f.listAll(object.ListQuery{Kind: object.ListUploads, Limit: object.MaxPageSize}) {
		for _, part := range f.query(entry.Key, object.Query{Parts: &object.PartsQuery{UploadID: entry.Upload.ID, Limit: object.MaxPageSize}}).Parts {
			addUsage(entry.Key, object.Usage{PartCount: 1, PartBytes: part.Size})
		}
	}
	return sums
}

func (f *fixture) scanUsage(prefix string) *object.UsageResult {
	return f.query("", object.Query{Usage: &object.UsageQuery{Prefix: prefix, MayScan: true}}).Usage
}

func TestUsageScanStopsAtItsRowLimit(t *testing.T) {
	f := newFixture(t)
	for index := range maxScannedUsageRows {
		f.put(fmt.Sprint("large/", index), 1)
	}
	f.put("small/key", 5)
	scanned := object.Usage{VersionCount: maxScannedUsageRows, VersionBytes: maxScannedUsageRows}
	require.Equal(t, &object.UsageResult{Usage: scanned}, f.scanUsage("large/"))
	require.Equal(t, &object.UsageResult{Usage: scanned, IsPartial: true}, f.scanUsage(""))
	require.Equal(t, &object.UsageResult{Usage: object.Usage{VersionCount: 1, VersionBytes: 5}}, f.scanUsage("small/"))
}

func TestPrefixUsageBecomesExactUnderWrites(t *testing.T) {
	type pendingUpload struct {
		key  string
		id   object.UploadID
		last object.Part
	}
	for seed := range uint64(3) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		f.setVersioning([]cluster.Versioning{cluster.VersioningEnabled, cluster.VersioningSuspended}[seed%2])
		var uploads []pendingUpload
		writeRandomly := func(count int) {
			for range count {
				key := fmt.Sprint("user\x00", random.IntN(40), []string{"/", "/a/", ""}[random.IntN(3)], random.IntN(10))
				switch choice := random.IntN(12); {
				case choice == 0:
					f.delete(key, 0)
				case choice == 1 && f.get(key, 0).Version != nil:
					f.delete(key, f.get(key, 0).Version.GetVersionID())
				case choice < 5 || len(uploads) == 0:
					id := f.createUpload(key)
					uploads = append(uploads, pendingUpload{key, id, f.putPart(key, id, 1, f.newContent(1+random.IntN(99)))})
				case choice < 7:
					upload := &uploads[random.IntN(len(uploads))]
					upload.last = f.putPart(upload.key, upload.id, 1+random.IntN(2), f.newContent(1+random.IntN(99)))
				case choice == 7:
					index := random.IntN(len(uploads))
					if upload := uploads[index]; random.IntN(2) == 0 {
						f.requireSuccess(f.newComplete(upload.key, upload.id, upload.last))
					} else {
						f.run(upload.key, object.Command{AbortUpload: &object.AbortUpload{UploadID: upload.id}})
					}
					uploads = append(uploads[:index], uploads[index+1:]...)
				default:
					f.put(key, 1+random.IntN(1000))
				}
			}
		}
		queryUsage := func(prefix string) *object.UsageResult {
			return f.query("", object.Query{Usage: &object.UsageQuery{Prefix: prefix}}).Usage
		}
		writeRandomly(1500)
		require.Empty(t, f.dumpRows(tablePrefixUsage.makeKey(testShard)))

		entryCount := 0
		for ; queryUsage("").IsPartial; entryCount++ {
			require.Less(t, entryCount, 20)
			for prefix, usage := range f.sumPrefixUsage() {
				require.Equal(t, &object.UsageResult{Usage: usage}, f.scanUsage(prefix), "seed %d, prefix %q", seed, prefix)
			}
			f.requireSuccess(&object.Command{CountPrefixes: &object.CountPrefixes{Bucket: f.bucket.ID}})
			writeRandomly(100)
			require.NoError(t, f.machine.Load(f.store))
		}
		require.Greater(t, entryCount, 4)
		expected := f.sumPrefixUsage()
		for prefix, usage := range expected {
			require.Equal(t, &object.UsageResult{Usage: usage}, queryUsage(prefix), "seed %d, prefix %q", seed, prefix)
		}
		require.Len(t, f.dumpRows(tablePrefixUsage.makeKey(testShard)), len(expected))
		f.requireCorrectDigest()
	}
}
