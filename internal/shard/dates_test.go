package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (f *fixture) finishSlowPut(key string, duration time.Duration) *object.Version {
	command := f.newPut(key, 10)
	command.Put.TransferMillis = duration.Milliseconds()
	f.requireSuccess(command)
	return f.get(key, 0).Version
}

func TestVersionIsDatedAtItsStartAndNoStrongDateRepeats(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		f := newFixture(outer)
		f.setVersioning(rapid.SampledFrom([]cluster.Versioning{cluster.VersioningOff, cluster.VersioningEnabled}).Draw(t, "versioning"))
		var versions []*object.Version
		var lastChangeTime time.Time
		for range 12 {
			f.now = f.now.Add(rapid.SampledFrom([]time.Duration{0, 400 * time.Millisecond, time.Second, 3 * time.Second}).Draw(t, "pause"))
			switch duration := time.Duration(rapid.IntRange(-2, 5).Draw(t, "seconds")) * time.Second; {
			case duration == -time.Second && len(versions) > 0:
				f.delete("key", rapid.SampledFrom(versions).Draw(t, "deleted").GetVersionID())
			case duration < 0:
				f.delete("key", 0)
			default:
				version, startTime := f.finishSlowPut("key", duration), f.now.Add(-duration)
				require.WithinRange(t, time.UnixMilli(version.ModifiedUnixMilli), startTime.Truncate(time.Millisecond), startTime.Add(time.Second))
				require.False(t, version.IsDateWeak && !lastChangeTime.After(startTime), "a weak date without an overlap")
				for _, earlier := range versions {
					isCommittedInThatSecond := version.ModifiedUnixMilli/1000 == f.now.Unix()
					require.True(t, isCommittedInThatSecond || !version.IsIdentifiedByDate(earlier.ModifiedUnixMilli/1000))
				}
				versions = append(versions, version)
			}
			lastChangeTime = f.now
		}
	})
}

func TestDeletionsOfOtherKeysLeaveADateEarlyAndStrong(t *testing.T) {
	f := newFixture(t)
	startTime := f.now
	f.now = f.now.Add(time.Minute)
	for index := range 100 {
		f.put(fmt.Sprint("temporary", index), 10)
		f.delete(fmt.Sprint("temporary", index), 0)
	}
	f.now = f.now.Add(time.Minute)
	for index := range 100 {
		require.True(t, f.finishSlowPut(fmt.Sprint("video", index), 2*time.Minute).IsIdentifiedByDate(startTime.Unix()))
		require.True(t, f.finishSlowPut(fmt.Sprint("temporary", index), 2*time.Minute).IsDateWeak)
	}
}

func TestDeletionIsRememberedAfterItsSlotIsReusedAndBeyondTheRecordedAge(t *testing.T) {
	for age, otherKeyCount := range map[time.Duration]int{time.Minute: 4 * deletionSlotCount, maxRecordedAge + time.Hour: 0} {
		f := newFixture(t)
		f.put("video", 10)
		f.now = f.now.Add(age)
		f.delete("video", 0)
		for index := range otherKeyCount {
			f.put(fmt.Sprint(index), 1)
			f.delete(fmt.Sprint(index), 0)
		}
		require.LessOrEqual(t, len(f.dumpRows(tableDeletion.makeKey(testShard))), deletionSlotCount)
		require.True(t, f.finishSlowPut("video", age+time.Second).IsDateWeak)
	}
}
