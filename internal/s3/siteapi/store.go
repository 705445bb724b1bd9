package siteapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Gateway is the part of s3api.Backend that stores and reads versions.
type Gateway interface {
	Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error)
	Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error)
	Query(ctx context.Context, bucket *cluster.Bucket, query *object.Query) (*object.QueryResult, error)
}

// Store writes the versions of another site or store into one bucket of this cluster.
type Store struct {
	Gateway Gateway
	Bucket  *cluster.Bucket
	// Approval is zero in an operator's import.
	Approval uint32
	// KeepsState is that of each object.Import.
	KeepsState bool
	Caller     object.Caller
	// Authorizer must refuse each record of Bucket under which the writes are not allowed.
	Authorizer object.Authorizer
}

type contentReader struct{ io.Reader }

func (contentReader) GetChecksum() object.Checksum { return object.Checksum{} }

func (s *Store) runCommand(ctx context.Context, command *object.Command, body *object.Body) (err error) {
	command.Caller = s.Caller
	command.SetAuthorizer(s.Authorizer)
	var result *object.Result
	if body != nil {
		result, err = s.Gateway.Upload(ctx, s.Bucket, command, *body)
	} else {
		result, err = s.Gateway.Mutate(ctx, s.Bucket, command)
	}
	if err != nil {
		return err
	}
	return result.Error.AsError()
}

func (s *Store) newImport(version *Version) *object.Import {
	operation := &object.Import{Version: version.Version, NoncurrentUnixMilli: version.NoncurrentUnixMilli, Updates: version.Updates, KeepsState: s.KeepsState}
	if s.Approval != 0 {
		operation.Stamp = object.Stamp{Approval: s.Approval, Position: version.Stamp}
	}
	return operation
}

// PutVersion stores the state of version. Without content it may return object.ErrContentRequired. expectedMD5 may be nil.
func (s *Store) PutVersion(ctx context.Context, version *Version, content io.Reader, expectedMD5 []byte) error {
	return s.storeVersion(ctx, version, content, &object.Body{ExpectedMD5: expectedMD5})
}

// StartTransfer is PutVersion without content. If that is required, it returns the start of it that the bucket has.
func (s *Store) StartTransfer(ctx context.Context, version *Version) (*object.Transfer, error) {
	if err := s.PutVersion(ctx, version, nil, nil); !errors.Is(err, object.ErrContentRequired) {
		return nil, err
	}
	result, err := s.Gateway.Query(ctx, s.Bucket, &object.Query{Bucket: s.Bucket.ID, Key: version.Key, Caller: s.Caller, Transfer: new(s.computeTransferID(version))})
	if err != nil {
		return nil, err
	}
	return result.Transfer, result.Error.AsError()
}

// ContinueTransfer is PutVersion with the verified content that follows transfer, a result of StartTransfer.
func (s *Store) ContinueTransfer(ctx context.Context, version *Version, transfer object.Transfer, content io.Reader) error {
	if transfer.ID != s.computeTransferID(version) || transfer.Offset < 0 || transfer.Offset > version.Size {
		return object.ErrInvalidArgument.WithMessage("Transfer %x with offset %d is not one of this version.", transfer.ID, transfer.Offset)
	}
	return s.storeVersion(ctx, version, content, &object.Body{Transfer: transfer})
}

func (s *Store) computeTransferID(version *Version) object.TransferID {
	return object.TransferID(xxh3.Hash(codec.Marshal([]any{s.Approval, version.Sequence, version.Size, version.ETag})) | 1)
}

// storeVersion completes body, unless content is nil.
func (s *Store) storeVersion(ctx context.Context, version *Version, content io.Reader, body *object.Body) error {
	if err := version.validate(); err != nil {
		return err
	}
	if limit := getSequenceLimit(s.Bucket); s.Approval != 0 && version.Sequence >= limit {
		return RefusalTerm.WithMessage("The sequence is %x, expected less than %x in term %d.", version.Sequence, limit, s.Bucket.Term)
	}
	if s.Approval != 0 && version.SettingsRevision > s.Bucket.Replica.SettingsRevision {
		return RefusalSettings
	}
	if content != nil {
		command := &object.Command{Key: version.Key, Put: &object.Put{Parts: version.Parts, Import: s.newImport(version)}}
		body.Reader, body.Size, body.IsCopy = contentReader{content}, version.Size-body.Transfer.Offset, true
		// A quota limits clients and sources. An operator's import may restore a bucket that was above it.
		body.BypassesQuota = s.Approval == 0
		if err := s.runCommand(ctx, command, body); !errors.Is(err, object.ErrContentUnneeded) {
			return err
		}
	}
	return s.runCommand(ctx, &object.Command{Key: version.Key, Import: s.newImport(version)}, nil)
}

// HideVersion applies a delete event to the version with the Key, Sequence, Stamp and Deleted of version.
func (s *Store) HideVersion(ctx context.Context, version *Version) error {
	operation := s.newImport(&Version{Version: object.Version{Summary: object.Summary{Sequence: version.Sequence}}, Stamp: version.Stamp})
	operation.IsDeletion, operation.Deleted = true, version.Deleted
	return s.runCommand(ctx, &object.Command{Key: version.Key, Import: operation}, nil)
}

// PutCompleteTime stores the time for an incarnation of the bucket.
func (s *Store) PutCompleteTime(ctx context.Context, unixMilli int64, incarnation uint64) error {
	completeTime := &object.CompleteTime{Incarnation: incarnation, UnixMilli: unixMilli}
	return s.runCommand(ctx, &object.Command{Key: object.CompleteTimeKey, SetCompleteTime: completeTime}, nil)
}

// GetCompleteTime returns the time that PutCompleteTime has stored for incarnation, or zero.
func (s *Store) GetCompleteTime(ctx context.Context, incarnation uint64) (unixMilli int64, err error) {
	result, err := s.Gateway.Query(ctx, s.Bucket, &object.Query{Bucket: s.Bucket.ID, Key: object.CompleteTimeKey, ReadsCompleteTime: true})
	if err != nil {
		return 0, err
	}
	if result.CompleteTime.Incarnation == incarnation {
		unixMilli = result.CompleteTime.UnixMilli
	}
	return unixMilli, result.Error.AsError()
}

// FindVersion returns the visible version or delete marker of key with the sequence of summary, or nil.
func (s *Store) FindVersion(ctx context.Context, key string, summary *object.Summary) (*Version, error) {
	query := &object.Query{Bucket: s.Bucket.ID, Key: key, Caller: s.Caller, Get: &object.GetQuery{VersionID: summary.GetVersionID(), IsHead: true, IncludesUpdates: true}}
	result, err := s.Gateway.Query(ctx, s.Bucket, query)
	switch {
	case err != nil:
		return nil, err
	case result.Version == nil && !errors.Is(result.Error, object.ErrNoSuchVersion):
		return nil, result.Error.AsError()
	case result.Version != nil && result.Version.Sequence == summary.Sequence:
		return &Version{Key: key, Version: *result.Version, Updates: *cmp.Or(result.Updates, &object.UpdateTerms{})}, nil
	case !summary.HasVersionID:
		// An undelete gives a second null version an ID.
		return s.FindVersion(ctx, key, &object.Summary{Sequence: summary.Sequence, HasVersionID: true})
	}
	return nil, nil
}

// CompareVersion reports whether the bucket lacks the state of version, and whether it lacks version altogether.
func (s *Store) CompareVersion(ctx context.Context, version *Version) (isDifferent, isAbsent bool, err error) {
	stored, err := s.FindVersion(ctx, version.Key, &version.Summary)
	return stored == nil || !stored.HasSameContent(&version.Version) || stored.Attributes.AdoptState(&version.Attributes, time.Now().UnixMilli()), stored == nil, err
}

// DescribeVersion returns the version of entry with its parts, or nil if it is gone.
func (s *Store) DescribeVersion(ctx context.Context, entry *object.ListEntry) (*Version, error) {
	version, err := s.FindVersion(ctx, entry.Key, &entry.Version)
	if version == nil {
		return nil, err
	}
	for len(version.Parts) < version.PartCount {
		parts := &object.PartsQuery{VersionID: version.GetVersionID(), AfterNumber: len(version.Parts), Limit: object.MaxPageSize}
		result, err := s.Gateway.Query(ctx, s.Bucket, &object.Query{Bucket: s.Bucket.ID, Key: entry.Key, Caller: s.Caller, Parts: parts})
		if err != nil {
			return nil, err
		}
		if result.Error != nil || result.Version.Sequence != version.Sequence || len(result.Parts) == 0 {
			return nil, object.ErrVersionChanged
		}
		version.Parts = append(version.Parts, result.Parts...)
	}
	return version, nil
}
