package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

// testOutput accepts as many bytes of each write as getLimit returns.
type testOutput struct {
	content  []byte
	getLimit func(size int) int
}

func (o *testOutput) Write(data []byte) (int, error) {
	count := o.getLimit(len(data))
	if o.content = append(o.content, data[:count]...); count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func (o *testOutput) Close() error { return nil }

func openLog(t testing.TB, queueBytes int, open func() (io.WriteCloser, error)) *Log {
	log, err := Open(Config{Open: open, QueueBytes: queueBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return log
}

// parseLines skips the fragments of failed writes.
func parseLines(content []byte) (records []Record, droppedCount int64) {
	for text := range bytes.Lines(content) {
		var parsed line
		if json.Unmarshal(text, &parsed) != nil {
			continue
		}
		if droppedCount += parsed.DroppedCount; parsed.Operation != OperationDropped {
			records = append(records, parsed.Record)
		}
	}
	return records, droppedCount
}

func TestLineHasTheDocumentedFields(t *testing.T) {
	encoded, err := line{Record: Record{
		Time: time.Unix(1800000000, 5e6).In(time.FixedZone("", 3600)), RequestID: "r", AccessKeyID: "K", Subject: "alice", Address: "192.0.2.1",
		Operation: "DeleteObject", Bucket: "b", Key: "k", VersionID: "v", Status: 403, ErrorCode: "AccessDenied", ReceivedBytes: 1, SentBytes: 2,
	}}.encode()
	require.NoError(t, err)
	require.JSONEq(t, `{"time":"2027-01-15T08:00:00.005Z","request_id":"r","access_key_id":"K","subject":"alice","address":"192.0.2.1","operation":"DeleteObject",
		"bucket":"b","key":"k","version_id":"v","status":403,"error_code":"AccessDenied","received_bytes":1,"sent_bytes":2}`, string(encoded))
}

func TestEachRecordIsWrittenInOrderOrCounted(t *testing.T) {
	const writerCount, recordCount = 4, 100
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, failureEnd := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(recordCount*time.Millisecond)
			output := &testOutput{getLimit: func(size int) int {
				time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
				if time.Now().After(failureEnd) {
					return size
				}
				return []int{size, size, 0, size - 1, random.IntN(size)}[random.IntN(5)]
			}}
			log := openLog(t, 500+random.IntN(2000), func() (io.WriteCloser, error) { return output, nil })
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for index := range int64(recordCount) {
						log.Append(Record{Status: writer, SentBytes: index + 1})
						time.Sleep(time.Millisecond)
					}
				})
			}
			writers.Wait()
			time.Sleep(time.Second)
			require.NoError(t, log.Close(t.Context()))
			records, droppedCount := parseLines(output.content)
			require.Equal(t, Counts{int64(len(records)), droppedCount}, log.GetCounts(), "seed %d", seed)
			require.EqualValues(t, writerCount*recordCount, int64(len(records))+droppedCount, "seed %d", seed)
			require.Positive(t, droppedCount)
			var latest [writerCount]int64
			for _, record := range records {
				require.Greater(t, record.SentBytes, latest[record.Status], "seed %d", seed)
				latest[record.Status] = record.SentBytes
			}
		})
	}
}

func TestHungOutputBlocksNoCallerAndKeepsTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueBytes, recordCount = 1000, 5000
		resumed := make(chan struct{})
		output := &testOutput{getLimit: func(size int) int {
			<-resumed
			return size
		}}
		log := openLog(t, queueBytes, func() (io.WriteCloser, error) { return output, nil })
		for range recordCount {
			log.Append(Record{Operation: "GetObject"})
			log.Reopen()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, log.Close(ctx), context.DeadlineExceeded)
		close(resumed)
		require.NoError(t, log.Close(t.Context()))
		records, droppedCount := parseLines(output.content)
		require.EqualValues(t, recordCount, int64(len(records))+droppedCount)
		require.Less(t, len(output.content), 2*queueBytes+300)
		log.Append(Record{})
		require.Equal(t, droppedCount+1, log.GetCounts().DroppedCount)
	})
}

func TestRotationLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.log")
		require.NoError(t, os.WriteFile(path, []byte(`{"operation":"cut by a cra`), 0o600))
		log := openLog(t, 0, func() (io.WriteCloser, error) { return OpenFile(path) })
		appendRecord := func(key string) {
			synctest.Wait()
			log.Append(Record{Key: key})
			synctest.Wait()
		}
		appendRecord("first")
		require.NoError(t, os.Rename(path, path+".1"))
		require.NoError(t, os.Mkdir(path, 0o700))
		log.Reopen()
		appendRecord("after a failed rotation")
		require.NoError(t, os.Remove(path))
		log.Reopen()
		appendRecord("last")
		require.NoError(t, log.Close(t.Context()))
		for path, expected := range map[string][]Record{path + ".1": {{Key: "first"}, {Key: "after a failed rotation"}}, path: {{Key: "last"}}} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			actual, _ := parseLines(content)
			require.Equal(t, expected, actual)
		}
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	})
}

func FuzzEncode(f *testing.F) {
	f.Add("a\"}\n{\"operation\":\"forged\xff\u2028")
	f.Add(strings.Repeat("\x00é", MaxFieldBytes))
	f.Fuzz(func(t *testing.T, text string) {
		encoded, err := line{Record: Record{Operation: "PutObject", Key: text, Subject: text}}.encode()
		require.NoError(t, err)
		require.True(t, utf8.Valid(encoded))
		require.EqualValues(t, 1, countLines(encoded))
		require.Less(t, len(encoded), 2*len(`\u0000`)*MaxFieldBytes+200)
		var parsed line
		require.NoError(t, json.Unmarshal(encoded, &parsed))
		require.Equal(t, "PutObject", parsed.Operation)
		require.Equal(t, len(text) > MaxFieldBytes, parsed.IsTruncated)
		if utf8.ValidString(text) && !parsed.IsTruncated {
			require.Equal(t, text, parsed.Key)
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	log := openLog(b, 0, func() (io.WriteCloser, error) { return OpenFile(os.DevNull) })
	record := Record{
		Time: time.Now(), RequestID: "17A2B3C4D5E6F708", AccessKeyID: "KAVREL0123456789ABCD", Address: "192.0.2.1",
		Operation: "PutObject", Bucket: "photos", Key: fmt.Sprintf("%060d", 1), Status: 200, ReceivedBytes: 4 << 20,
	}
	for b.Loop() {
		log.Append(record)
	}
	require.NoError(b, log.Close(b.Context()))
	b.ReportMetric(float64(log.GetCounts().DroppedCount), "dropped")
}

func TestRecentDropsEndAfterAPeriodWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, err := Open(Config{Open: func() (io.WriteCloser, error) { return OpenFile(filepath.Join(t.TempDir(), "log")) }, QueueBytes: 1})
		require.NoError(t, err)
		for _, expectedCount := range []int64{1, 2} {
			time.Sleep(RecentDropPeriod)
			log.Append(Record{})
			require.Equal(t, expectedCount, log.CountRecentDrops())
		}
		time.Sleep(RecentDropPeriod + time.Second)
		require.Zero(t, log.CountRecentDrops())
		log.Append(Record{})
		require.EqualValues(t, 1, log.CountRecentDrops())
		require.NoError(t, log.Close(t.Context()))
	})
}
