package replica

import (
	"time"

	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/object"
)

// auditExpiry records what command, which this leader has proposed, has removed.
func (s *Service) auditExpiry(command *object.Command, result *object.Result) {
	if s.config.AuditLog == nil || command.Expire == nil {
		return
	}
	record := audit.Record{Time: time.UnixMilli(command.UnixMilli)}
	for _, bucket := range s.config.Control.GetMap().Buckets {
		if bucket.ID == command.Bucket.ID {
			record.Bucket = bucket.Name
		}
	}
	for _, removal := range result.ListExpiries() {
		record.Operation, record.Key, record.VersionID = "lifecycle:Expire", removal.Key, removal.VersionID.String()
		if removal.IsUpload {
			record.Operation = "lifecycle:AbortUpload"
		}
		s.config.AuditLog.Append(record)
	}
}
