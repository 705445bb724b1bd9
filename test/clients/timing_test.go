package clients

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// The timing tests print the time of each operation. Each needs up to 32 GiB in TMPDIR, so run one at a time.
var (
	isTimingEnabled = flag.Bool("timing", false, "run the timing tests")
	copyMebibytes   = flag.Int("timing.copy-mib", 3072, "size of the object of TestTimingLargeCopy")
)

const sampleCount = 21

// timer sends requests to one bucket, without the overhead of an SDK.
type timer struct {
	target
	client *http.Client
}

func newTimer(t *testing.T) timer {
	if !*isTimingEnabled {
		t.Skip("needs -timing")
	}
	bucket := newTarget(t, sharedCluster.GetNode(0).GetEndpoint())
	bucket.createBucket()
	return timer{bucket, bucket.newHTTPClient()}
}

// stream takes a line such as "PUT /key" and header as alternating names and values. It fails on an error status.
func (t timer) stream(line string, body io.Reader, size int64, output io.Writer, header ...string) (http.Header, error) {
	method, path, _ := strings.Cut(line, " ")
	fields := http.Header{}
	for pair := range slices.Chunk(header, 2) {
		fields.Set(pair[0], pair[1])
	}
	request := t.newSignedRequest(method, path, fields)
	if size > 0 {
		request.Body, request.ContentLength = io.NopCloser(body), size
	}
	response, err := t.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s: %s", line, response.Status, text)
	}
	_, err = io.Copy(output, response.Body)
	return response.Header, err
}

func (t timer) send(line, body string, header ...string) string {
	var output strings.Builder
	_, err := t.stream(line, strings.NewReader(body), int64(len(body)), &output, header...)
	require.NoError(t, err)
	require.False(t, strings.Contains(output.String(), "<Error>"), "%s: %.500s", line, &output)
	return output.String()
}

// measure logs the median and the maximum time of count calls of operation.
func (t timer) measure(name string, count int, operation func(index int)) {
	durations := make([]time.Duration, count)
	for index := range durations {
		startTime := time.Now()
		operation(index)
		durations[index] = time.Since(startTime).Round(10 * time.Microsecond)
	}
	slices.Sort(durations)
	fmt.Fprintf(t.Output(), "%-52s median %-12s maximum %s\n", name, durations[count/2], durations[count-1])
}

func (t timer) measureRequest(line, body string, header ...string) {
	t.measure(fmt.Sprintf("%.50s", strings.Join(append([]string{line}, header...), " ")), sampleCount, func(int) { t.send(line, body, header...) })
}

func (t timer) measureParallel(name string, count, clientCount int, operation func(index int) error) {
	t.measure(fmt.Sprintf("%s, %d times, %d clients", name, count, clientCount), 1, func(int) {
		var group errgroup.Group
		for first := range clientCount {
			group.Go(func() (err error) {
				for index := first; index < count && err == nil; index += clientCount {
					err = operation(index)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}

// measureListing pages through a listing, which must have expectedCount keys.
func (t timer) measureListing(line, markerParameter, markerElement string, expectedCount int) {
	t.measure(line+", all pages", 1, func(int) {
		count := 0
		for query := ""; ; {
			page := t.send(line+query, "")
			count += strings.Count(page, "<Key>")
			if !strings.Contains(page, "<IsTruncated>true") {
				break
			}
			query = markerParameter + url.QueryEscape(findElements(page, markerElement)[0])
		}
		require.Equal(t, expectedCount, count)
	})
}

func findElements(document, name string) (values []string) {
	for _, match := range regexp.MustCompile("<"+name+">([^<]*)").FindAllStringSubmatch(document, -1) {
		values = append(values, match[1])
	}
	return values
}

// formatElements returns the element root with count children, whose format has the one argument formatValue(index).
func formatElements(root, format string, count int, formatValue func(index int) any) string {
	var children strings.Builder
	for index := range count {
		fmt.Fprintf(&children, format, formatValue(index))
	}
	return "<" + root + ">" + children.String() + "</" + root + ">"
}

// uploadParts starts an upload of count equal parts, and returns its path and the body of its completion.
func (t timer) uploadParts(key string, count, clientCount int, part []byte) (path, completion string) {
	path = "/" + key + "?uploadId=" + findElements(t.send("POST /"+key+"?uploads", ""), "UploadId")[0]
	etags := make([]string, count)
	t.measureParallel(fmt.Sprintf("UploadPart of %d B", len(part)), count, clientCount, func(index int) error {
		header, err := t.stream(fmt.Sprintf("PUT %s&partNumber=%d", path, index+1), bytes.NewReader(part), int64(len(part)), io.Discard)
		etags[index] = header.Get("ETag")
		return err
	})
	return path, formatElements("CompleteMultipartUpload", "<Part>%s</Part>", count, func(index int) any {
		return fmt.Sprintf("<PartNumber>%d</PartNumber><ETag>%s</ETag>", index+1, etags[index])
	})
}

func repeatData(data []byte, count int) io.Reader {
	readers := make([]io.Reader, count)
	for index := range readers {
		readers[index] = bytes.NewReader(data)
	}
	return io.MultiReader(readers...)
}

func (t timer) measureDownload(key string, expected io.Reader) {
	expectedDigest, digest := crc32.NewIEEE(), crc32.NewIEEE()
	size, err := io.Copy(expectedDigest, expected)
	require.NoError(t, err)
	t.measure("GET /"+key, 1, func(int) { _, err = t.stream("GET /"+key, nil, 0, digest) })
	require.NoError(t, err)
	require.Equal(t, expectedDigest.Sum32(), digest.Sum32())
	t.measure("GET of 4 KiB from an uncached chunk", sampleCount, func(index int) {
		offset := size / 2 / sampleCount * int64(index)
		t.send("GET /"+key, "", "Range", fmt.Sprintf("bytes=%d-%d", offset, offset+4095))
	})
	t.measureRequest("HEAD /"+key, "")
	t.Logf("the gateway's peak resident size is %d MiB", t.readPeakResidentBytes(sharedCluster.GetNode(0).GetPID())>>20)
}

func TestTimingSmallInputs(test *testing.T) {
	t := newTimer(test)
	for _, size := range []int{0, 4 << 10, 160 << 10, 4 << 20, 64 << 20} {
		path, data := fmt.Sprintf("/%d-bytes", size), string(generateData(size))
		t.measureRequest("PUT "+path, data)
		t.measure("GET "+path, sampleCount, func(int) {
			_, err := t.stream("GET "+path, nil, 0, io.Discard)
			require.NoError(t, err)
		})
		t.measureRequest("PUT /copy", "", "X-Amz-Copy-Source", t.bucket+path)
	}
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	t.measureRequest("PUT /copy?tagging", tagging)
	t.measureRequest("PUT /copy?acl", "", "X-Amz-Acl", "private")
	t.measureRequest("GET /copy?attributes", "", "X-Amz-Object-Attributes", "ETag")
	t.measureRequest("PUT ?tagging", tagging)
	t.measureRequest("PUT ?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	for _, line := range []string{
		"HEAD /copy", "GET /copy?tagging", "GET /copy?acl", "DELETE /copy?tagging", "DELETE /copy", "POST /copy?uploads",
		"HEAD ", "GET ?location", "GET ?tagging", "GET ?list-type=2", "GET ?versions", "GET ?uploads",
	} {
		t.measureRequest(line, "")
	}
	t.measure("CreateBucket", sampleCount, func(index int) { t.send(fmt.Sprint("PUT -", index), "") })
	t.measure("DeleteBucket", sampleCount, func(index int) { t.send(fmt.Sprint("DELETE -", index), "") })

	// Parts of the minimum size would need 146 GiB for three replicas, so this upload cannot be completed.
	path, completion := t.uploadParts("parts", 10_000, 16, []byte("x"))
	t.measureRequest("GET "+path+"&part-number-marker=9000", "")
	t.measure("CompleteMultipartUpload until the size check", 3, func(int) {
		_, err := t.stream("POST "+path, strings.NewReader(completion), int64(len(completion)), io.Discard)
		require.ErrorContains(t, err, "EntityTooSmall")
	})
	t.measure("AbortMultipartUpload", 1, func(int) { t.send("DELETE "+path, "") })
}

func TestTimingManyKeys(test *testing.T) {
	const keyCount = 1_000_000
	t := newTimer(test)
	formatKey := func(index int) string { return fmt.Sprintf("%03d/%06d.jpg", index/1000, index) }
	t.measureParallel("PUT of 0 B", keyCount, 256, func(index int) error {
		_, err := t.stream("PUT /"+formatKey(index), nil, 0, io.Discard)
		return err
	})
	for _, line := range []string{"HEAD /500/500000.jpg", "GET ?list-type=2", "GET ?prefix=500/&max-keys=2", "GET ?list-type=2&delimiter=/", "GET ?versions"} {
		t.measureRequest(line, "")
	}
	t.measureListing("GET ?list-type=2", "&continuation-token=", "NextContinuationToken", keyCount)
	t.measure("DeleteObjects of 1,000 keys", 500, func(batch int) {
		t.send("POST ?delete", formatElements("Delete", "<Object><Key>%s</Key></Object>", 1000, func(index int) any { return formatKey(1000*batch + index) }))
	})
	t.measureRequest("GET ?list-type=2&max-keys=999", "")
}

func TestTimingManyVersions(test *testing.T) {
	const versionCount = 100_000
	t := newTimer(test)
	t.send("PUT ?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	t.send("PUT /key", "x")
	oldestID := findElements(t.send("GET ?versions", ""), "VersionId")[0]
	t.measureParallel("PUT of 0 B to one key", versionCount-1, 64, func(int) error {
		_, err := t.stream("PUT /key", nil, 0, io.Discard)
		return err
	})
	for _, line := range []string{"GET /key", "GET /key?versionId=" + oldestID, "GET ?list-type=2", "GET ?versions"} {
		t.measureRequest(line, "")
	}
	t.measureListing("GET ?versions", "&key-marker=key&version-id-marker=", "NextVersionIdMarker", versionCount)
	t.measure("list and delete the newest 1,000 versions", versionCount/1000, func(int) {
		ids := findElements(t.send("GET ?versions", ""), "VersionId")
		t.send("POST ?delete", formatElements("Delete", "<Object><Key>key</Key><VersionId>%s</VersionId></Object>", len(ids), func(index int) any { return ids[index] }))
	})
	t.measureRequest("GET ?versions&max-keys=1", "")
	t.measureRequest("PUT /key", "")
}

func TestTimingLargestPut(test *testing.T) {
	t, data := newTimer(test), generateData(5<<20)
	t.measure("PUT of 5 GiB", 1, func(int) {
		_, err := t.stream("PUT /5-gib", repeatData(data, 1024), 5<<30, io.Discard)
		require.NoError(t, err)
	})
	t.measureDownload("5-gib", repeatData(data, 1024))
	t.measure("CopyObject", 1, func(int) { t.send("PUT /copy", "", "X-Amz-Copy-Source", t.bucket+"/5-gib") })
}

func TestTimingLargeMultipartUpload(test *testing.T) {
	t, data := newTimer(test), generateData(5<<20)
	path, completion := t.uploadParts("10-gib", 2048, 10, data)
	t.measure("CompleteMultipartUpload", 1, func(int) { t.send("POST "+path, completion) })
	t.measureDownload("10-gib", repeatData(data, 2048))
	t.measureRequest("HEAD /10-gib?partNumber=2048", "")
	t.measure("DELETE", 1, func(int) { t.send("DELETE /10-gib", "") })
}

func TestTimingLargeCopy(test *testing.T) {
	const partSize = 8 << 20
	t, data, partCount := newTimer(test), generateData(partSize), *copyMebibytes<<20/partSize
	path, completion := t.uploadParts("source", partCount, 10, data)
	t.send("POST "+path, completion)
	t.measure(fmt.Sprintf("CopyObject of %d MiB", *copyMebibytes), 1, func(int) { t.send("PUT /copy", "", "X-Amz-Copy-Source", t.bucket+"/source") })
	t.measureDownload("copy", repeatData(data, partCount))
	path = "/parts?uploadId=" + findElements(t.send("POST /parts?uploads", ""), "UploadId")[0]
	t.measureParallel("UploadPartCopy of 8 MiB", partCount, 10, func(index int) error {
		_, err := t.stream(fmt.Sprintf("PUT %s&partNumber=%d", path, index+1), nil, 0, io.Discard,
			"X-Amz-Copy-Source", t.bucket+"/source", "X-Amz-Copy-Source-Range", fmt.Sprintf("bytes=%d-%d", index*partSize, (index+1)*partSize-1))
		return err
	})
}

func TestTimingAdministration(test *testing.T) {
	t := newTimer(test)
	measureCommand := func(count int, arguments ...string) {
		t.measure("kavrel "+arguments[0], count, func(int) {
			_, err := sharedCluster.GetNode(0).RunAdminCommand(t.Context(), arguments...)
			require.NoError(t, err)
		})
	}
	for _, dataset := range []struct{ size, count, clientCount int }{{4 << 20, 256, 8}, {4 << 10, 100_000, 128}} {
		data := generateData(dataset.size)
		t.measureParallel(fmt.Sprintf("PUT of %d B", len(data)), dataset.count, dataset.clientCount, func(index int) error {
			_, err := t.stream(fmt.Sprintf("PUT /%d/%d", len(data), index), bytes.NewReader(data), int64(len(data)), io.Discard)
			return err
		})
		measureCommand(1, "wait-healed")
		measureCommand(sampleCount, "status")
		measureCommand(3, "verify")
	}
}
