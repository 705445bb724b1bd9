package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// maxQuotaAccountCount bounds the accounts that no running upload uses. An evicted one costs a reading.
	maxQuotaAccountCount = 4096
	// All gateways together admit at most 1/quotaSlackDivisor of a quota by readings that other uploads have outdated.
	quotaSlackDivisor = 100
	usageLifetime     = time.Minute
	usageTimeout      = 2 * time.Second
	// For usageRetryInterval after a failure, a reading has shortUsageTimeout. That suffices for shards that have returned.
	usageRetryInterval = 5 * time.Second
	shortUsageTimeout  = 200 * time.Millisecond
	// A partial reading costs a shard a scan, so for partialUsageLifetime only an upload that does not fit renews it.
	partialUsageLifetime = time.Second
)

// quotaScope is a top-level prefix, or a whole bucket if prefix is empty.
type quotaScope struct {
	bucket cluster.BucketID
	prefix string
}

// quotaAccount is what one gateway knows of the usage of a scope.
type quotaAccount struct {
	scope quotaScope
	// referenceCount is the number of uploads that use the account. quotaKeeper.mutex guards it.
	referenceCount int

	mutex sync.Mutex
	// readBytes is the usage at readTime, and addedBytes is what the gateway's finished uploads may have added since.
	readBytes, addedBytes int64
	readTime              time.Time
	// isPartial means that readBytes is only a lower bound. addedBytes then includes the rest of the earlier estimate.
	isPartial bool
	// pendingBytes is the size of the gateway's running uploads.
	pendingBytes int64
	// retryTime is zero unless the latest reading has failed.
	retryTime time.Time
}

// quotaKeeper admits uploads by the usage that the shards report.
type quotaKeeper struct {
	accounts  *otter.Cache[quotaScope, *quotaAccount]
	readings  *async.Coalescer[*quotaAccount, struct{}]
	readUsage func(ctx context.Context, bucket *cluster.Bucket, prefix string) (object.UsageResult, error)
	// countGateways returns the number of nodes that admit uploads.
	countGateways func() int

	mutex sync.Mutex
	// usedAccounts are those of running uploads, whose pendingBytes must outlast an eviction from accounts.
	usedAccounts map[quotaScope]*quotaAccount
}

func newQuotaKeeper(
	tasks *async.TaskGroup, readUsage func(context.Context, *cluster.Bucket, string) (object.UsageResult, error), countGateways func() int,
) *quotaKeeper {
	return &quotaKeeper{
		accounts: otter.Must(&otter.Options[quotaScope, *quotaAccount]{MaximumSize: maxQuotaAccountCount, Executor: func(task func()) { task() }}),
		readings: async.NewCoalescer[*quotaAccount, struct{}](tasks), readUsage: readUsage, countGateways: countGateways,
		usedAccounts: map[quotaScope]*quotaAccount{},
	}
}

// acquireAccount returns the only account of scope until the matching releaseAccount.
func (k *quotaKeeper) acquireAccount(scope quotaScope) *quotaAccount {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	account := k.usedAccounts[scope]
	if account == nil {
		account, _ = k.accounts.ComputeIfAbsent(scope, func() (*quotaAccount, bool) { return &quotaAccount{scope: scope}, false })
		k.usedAccounts[scope] = account
	}
	account.referenceCount++
	return account
}

func (k *quotaKeeper) releaseAccount(account *quotaAccount) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if account.referenceCount--; account.referenceCount == 0 {
		delete(k.usedAccounts, account.scope)
	}
}

// quotaReservation is the part of some accounts' pendingBytes that belongs to one upload. The zero value has none.
type quotaReservation struct {
	keeper   *quotaKeeper
	accounts []*quotaAccount
	size     int64
}

// release ends the reservation of an upload that may have been committed.
func (r *quotaReservation) release() {
	for _, account := range r.accounts {
		account.mutex.Lock()
		account.pendingBytes, account.addedBytes = account.pendingBytes-r.size, account.addedBytes+r.size
		account.mutex.Unlock()
		r.keeper.releaseAccount(account)
	}
	r.accounts = nil
}

// reserve admits size bytes for key. sessionBytes, unless zero, limits its top-level prefix, or the bucket if it has none.
// The caller releases the result, even after an error.
func (k *quotaKeeper) reserve(ctx context.Context, bucket *cluster.Bucket, key string, sessionBytes, size int64) (quotaReservation, error) {
	reservation := quotaReservation{keeper: k, size: size}
	prefix := object.GetTopLevelPrefix(key)
	limits := map[string]int64{prefix: bucket.Quota.PrefixBytes}
	limits[""] = bucket.Quota.BucketBytes
	limits[prefix] = min(cmp.Or(limits[prefix], sessionBytes), cmp.Or(sessionBytes, limits[prefix]))
	// The prefix is first, so that the attempts of a user without space take nothing from the bucket.
	for _, scopePrefix := range [...]string{prefix, ""} {
		if limit := limits[scopePrefix]; limit != 0 {
			delete(limits, scopePrefix)
			account := k.acquireAccount(quotaScope{bucket.ID, scopePrefix})
			if err := k.admit(ctx, account, bucket, scopePrefix, limit, size); err != nil {
				k.releaseAccount(account)
				return reservation, err
			}
			reservation.accounts = append(reservation.accounts, account)
		}
	}
	return reservation, nil
}

// admit adds size to account.pendingBytes, or fails. Only a reading that started after the call makes a refusal final.
func (k *quotaKeeper) admit(ctx context.Context, account *quotaAccount, bucket *cluster.Bucket, prefix string, limit, size int64) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	slack := min(limit-account.readBytes, limit/quotaSlackDivisor/int64(max(k.countGateways(), 1)))
	lifetime := usageLifetime
	if account.isPartial {
		slack, lifetime = limit-account.readBytes, partialUsageLifetime
	}
	isOutdated := time.Since(account.readTime) > lifetime || account.addedBytes+account.pendingBytes+size > slack
	if isOutdated {
		account.mutex.Unlock()
		_, err := k.readings.Call(ctx, account, func(ctx context.Context, _ bool) (struct{}, error) {
			return struct{}{}, k.renewReading(ctx, account, bucket, prefix)
		})
		account.mutex.Lock()
		if err != nil {
			return err
		}
	}
	if size <= limit-account.readBytes-account.addedBytes-account.pendingBytes {
		account.pendingBytes += size
		return nil
	}
	scope := fmt.Sprintf("Bucket %q", bucket.Name)
	if prefix != "" {
		scope = fmt.Sprintf("Prefix %q", prefix)
	}
	if size > limit || size > limit-account.readBytes && account.retryTime.IsZero() {
		return object.ErrQuotaExceeded.WithMessage("%s uses %d of its %d bytes, and the upload has %d.", scope, account.readBytes, limit, size)
	}
	return object.ErrSlowDown.WithMessage("%s may have no room for %d bytes beside its other uploads.", scope, size)
}

// renewReading keeps the earlier reading if a shard does not answer, so that one shard cannot stop the uploads to all others.
// A partial reading never lowers the estimate, which is readBytes plus addedBytes.
func (k *quotaKeeper) renewReading(ctx context.Context, account *quotaAccount, bucket *cluster.Bucket, prefix string) error {
	account.mutex.Lock()
	addedBytes, timeout := account.addedBytes, usageTimeout
	if time.Now().Before(account.retryTime) {
		timeout = shortUsageTimeout
	}
	account.mutex.Unlock()
	queryCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := k.readUsage(queryCtx, bucket, prefix)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && timeout == usageTimeout:
		account.retryTime = time.Now().Add(usageRetryInterval)
	case err == nil:
		estimatedBytes := account.readBytes + account.addedBytes
		account.readBytes, account.readTime, account.retryTime = result.Usage.GetBytes(), time.Now(), time.Time{}
		account.addedBytes = max(account.addedBytes-addedBytes, 0)
		if account.isPartial = result.IsPartial; result.IsPartial {
			account.addedBytes = max(account.addedBytes, estimatedBytes-account.readBytes)
		}
	}
	return nil
}

// countingReader counts the bytes of a body with object.UnknownSize.
type countingReader struct {
	object.ChecksumReader
	byteCount int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.ChecksumReader.Read(buffer)
	r.byteCount += int64(count)
	return count, err
}

// quotaAdmission is the input of an upload's latest admission.
type quotaAdmission struct {
	quota cluster.Quota
	// size may be object.UnknownSize.
	sessionBytes, size int64
}

// reserveQuota admits body before its first byte. If its size is unknown, it wraps its reader for confirmQuota.
func (u *upload) reserveQuota(ctx context.Context, body *object.Body) error {
	if body.BypassesQuota {
		return nil
	}
	u.admission = &quotaAdmission{sessionBytes: body.SessionQuotaBytes, size: body.Transfer.Offset + body.Size}
	if u.admission.size == object.UnknownSize {
		body.Reader = &countingReader{ChecksumReader: body.Reader}
	}
	return u.admitQuota(ctx, u.bucket)
}

// confirmQuota admits a body whose size is known only now, at its end.
func (u *upload) confirmQuota(ctx context.Context, body *object.Body) error {
	reader, isCounted := body.Reader.(*countingReader)
	if !isCounted {
		return nil
	}
	u.admission.size = reader.byteCount
	return u.admitQuota(ctx, u.bucket)
}

// readmitQuota precedes each proposal, because bucket may be newer than the record that admitted the upload.
// Its error is retryable, since an earlier proposal may have taken effect.
func (u *upload) readmitQuota(ctx context.Context, bucket *cluster.Bucket) error {
	if u.admission == nil || u.admission.quota == bucket.Quota {
		return nil
	}
	if err := u.admitQuota(ctx, bucket); err != nil {
		return object.ErrServiceUnavailable.WithMessage("The quota of bucket %q changed during the request, and now refuses it: %v", bucket.Name, err)
	}
	return nil
}

// admitQuota replaces the upload's reservation with one under the quota of bucket.
func (u *upload) admitQuota(ctx context.Context, bucket *cluster.Bucket) (err error) {
	u.quota.release()
	if u.admission.quota = bucket.Quota; bucket.Quota.IsCounted {
		u.quota, err = u.gateway.quotas.reserve(ctx, bucket, u.command.Key, u.admission.sessionBytes, max(u.admission.size, 0))
	}
	return err
}
