package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// maxQuotaFraction is the used part of a bucket's quota from which it is a problem.
const maxQuotaFraction = 0.9

// AddQuotaProblems appends the warnings about the quotas of buckets, each of which has its Usage.
func AddQuotaProblems(status *adminapi.Status, buckets []adminapi.Bucket) {
	list := &problemList{counts: map[string]int{}}
	for _, bucket := range buckets {
		if bucket.QuotaBytes > 0 && float64(bucket.Usage.Bytes) >= maxQuotaFraction*float64(bucket.QuotaBytes) {
			list.add(adminapi.SeverityWarning, "quota_nearly_used",
				fmt.Sprintf("Bucket %s uses %s of its quota of %s. Uploads that do not fit are refused.",
					bucket.Name, humanize.IBytes(uint64(bucket.Usage.Bytes)), humanize.IBytes(uint64(bucket.QuotaBytes))),
				fmt.Sprintf("Delete versions, or run `kavrel bucket quota %s --bytes SIZE`.", bucket.Name))
		}
	}
	status.Problems = append(status.Problems, list.finish()...)
}
