package main

import (
	"fmt"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func markPartial(text string, isPartial bool) string {
	if isPartial {
		return text + " (partial)"
	}
	return text
}

// printUsage prints the lines of a status that say how much is stored and how much is free.
func printUsage(t *terminal, s *adminapi.Summary) {
	data := fmt.Sprintf("%s objects, %s in %s chunks", formatCount(s.ObjectCount), formatBytes(s.LogicalBytes), formatCount(s.ChunkCount))
	loss := formatCount(s.Repair.LostChunks) + " lost"
	if s.Repair.IsLossUnknown {
		loss = "an unknown number lost"
	}
	t.printLine("Data     %s; %s unreachable, %s", markPartial(data, s.UnconfirmedShardCount > 0),
		formatCount(s.Repair.UnreachableChunks+s.Repair.UnreadableChunks), loss)
	if usage := s.Usage; usage != nil && usage.BucketCount > 0 {
		var sizes []string
		for _, bucket := range usage.LargestBuckets {
			sizes = append(sizes, bucket.Name+" "+formatBytes(bucket.Usage.Bytes))
		}
		if omittedCount := usage.BucketCount - len(sizes); omittedCount > 0 {
			sizes = append(sizes, "and "+formatCount(omittedCount)+" more")
		}
		t.printLine("Buckets  %s", markPartial(strings.Join(sizes, ", "), usage.IsPartial))
	}
	if usage := s.Usage; usage != nil && usage.QuotaBucketCount > 0 {
		var quotas []string
		for _, bucket := range usage.QuotaBuckets {
			quotas = append(quotas, fmt.Sprintf("%s has %s, limit %s", bucket.Name, formatBytes(bucket.Usage.Bytes), describeQuota(bucket.QuotaBytes, bucket.PrefixQuotaBytes)))
		}
		if omittedCount := usage.QuotaBucketCount - len(quotas); omittedCount > 0 {
			quotas = append(quotas, "and "+formatCount(omittedCount)+" more")
		}
		t.printLine("Quotas   %s", markPartial(strings.Join(quotas, "; "), usage.IsPartial))
	}
	if usage := s.Usage; usage != nil && usage.UnreleasedBytes > 0 {
		t.printLine("Deleted  %s of the data is deleted but not yet freed, or in unfinished uploads", markPartial(formatBytes(usage.UnreleasedBytes), usage.IsPartial))
	}
	if usage := s.Usage; usage != nil && usage.OrphanedObjectCount > 0 {
		t.printLine("Orphaned %s of the data is in %s further objects, whose buckets a recovery lost; see `kavrel bucket list-orphaned --help`",
			markPartial(formatBytes(usage.OrphanedBytes), usage.IsPartial), formatCount(usage.OrphanedObjectCount))
	}
	if space := s.Space; space.CapacityBytes > 0 {
		text := fmt.Sprintf("%.0f%% of %s used, %s of uploads fit with every copy", 100*space.GetUsedFraction(), formatBytes(space.CapacityBytes), formatBytes(space.UploadBytes))
		if space.TwoCopyUploadBytes > 0 {
			text += "; uploads succeed with two copies, of which " + formatBytes(space.TwoCopyUploadBytes) + " fit"
		}
		t.printLine("Space    %s", markPartial(text, space.IsPartial))
	}
}
