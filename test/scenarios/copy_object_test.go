package scenarios

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestCopyKeepsItsPartsAndOutlastsItsSource(t *testing.T) {
	runScenario(t, simcluster.Config{ChunkSize: 2 << 20}, func(t *testing.T, f *fixture) {
		m, _, _ := f.getShardMachines()
		sendRequest := func(method, target string, body []byte, header http.Header) *simcluster.Response {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: method, Target: "/" + bucketName + "/" + target, Header: header, Body: body})
			require.NoError(t, err)
			require.Less(t, response.Status, http.StatusMultipleChoices, "%s", response.Body)
			return response
		}
		creation := sendRequest(http.MethodPost, "source?uploads", nil, http.Header{"X-Amz-Checksum-Algorithm": {"SHA256"}})
		target := "source?uploadId=" + string(regexp.MustCompile("<UploadId>(.*)</UploadId>").FindSubmatch(creation.Body)[1])
		parts, completion := [][]byte{makeBody(object.MinPartSize + 1), makeBody(100)}, ""
		for index, part := range parts {
			etag := sendRequest(http.MethodPut, fmt.Sprint(target, "&partNumber=", index+1), part, nil).Header.Get("ETag")
			completion += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
		}
		sendRequest(http.MethodPost, target, []byte("<CompleteMultipartUpload>"+completion+"</CompleteMultipartUpload>"), nil)
		getAttributes := func(key string) string {
			return string(sendRequest(http.MethodGet, key+"?attributes", nil, http.Header{"X-Amz-Object-Attributes": {"ETag,Checksum,ObjectParts,ObjectSize"}}).Body)
		}
		expected, chunkCount := getAttributes("source"), len(f.listChunks(m))
		require.Contains(t, expected, "-2</ETag>")

		sendRequest(http.MethodPut, "copy", nil, http.Header{"X-Amz-Copy-Source": {bucketName + "/source"}})
		sendRequest(http.MethodPut, "hashed", nil, http.Header{"X-Amz-Copy-Source": {bucketName + "/source"}, "X-Amz-Checksum-Algorithm": {"SHA256"}})
		require.NotContains(t, getAttributes("hashed"), "ObjectParts")
		f.objects["copy"], f.objects["hashed"] = slices.Concat(parts...), slices.Concat(parts...)
		f.requireObjects(m)
		f.deleteObject(m, "source")
		f.deleteObject(m, "hashed")
		f.waitUntil("only the bodies of the copy remain", time.Hour, func() bool { return len(f.listBodies(m)) == chunkCount })
		require.Equal(t, expected, getAttributes("copy"))
		require.Equal(t, parts[1], sendRequest(http.MethodGet, "copy?partNumber=2", nil, nil).Body)
		f.requireHealed()
	})
}
