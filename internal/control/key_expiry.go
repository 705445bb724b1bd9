package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxExpiredKeyCount bounds the keys of one command.
const maxExpiredKeyCount = 4096

// keyExpiry deletes those of the keys that have expired by a time which the clocks of a quorum have reached.
// It needs cluster.Version4.
type keyExpiry struct {
	IDs              []string `cbor:"1,keyasint,omitempty"`
	ReachedUnixMilli int64    `cbor:"2,keyasint,omitempty"`
}

func hasExpired(key *cluster.AccessKey, nowUnixMilli int64) bool {
	return key != nil && key.ExpiresUnixMilli != 0 && key.ExpiresUnixMilli <= nowUnixMilli
}

// deleteExpiredKeys records no revocation, because the keys have expired in every other history of the map too.
func (u *update) deleteExpiredKeys(expiry *keyExpiry) *refusal {
	for _, id := range expiry.IDs {
		if hasExpired(u.m.AccessKeys[id], expiry.ReachedUnixMilli) {
			u.AccessKeys[id] = nil
		}
	}
	return nil
}

func listExpiredKeys(m *cluster.Map, now time.Time) (ids []string) {
	for id, key := range m.AccessKeys {
		if hasExpired(key, now.UnixMilli()) && len(ids) < maxExpiredKeyCount {
			ids = append(ids, id)
		}
	}
	return ids
}

// deleteExpiredKeys frees the space of expired keys in m.
func (r *reconciler) deleteExpiredKeys(ctx context.Context, m *cluster.Map) error {
	if m.ClusterVersion < cluster.Version4 || time.Since(r.keyScanTime) < reconcileInterval/2 {
		return nil
	}
	// The local clock only decides whether the others are read.
	if r.keyScanTime = time.Now(); len(listExpiredKeys(m, r.config.Clock.Now())) == 0 {
		return nil
	}
	clockCtx, cancel := context.WithTimeout(ctx, reconcileInterval)
	defer cancel()
	now, err := r.waitForTime(clockCtx, r.group)
	ids := listExpiredKeys(m, now.Earliest)
	if err != nil || len(ids) == 0 {
		return err
	}
	return propose(ctx, r.group, command{RequiredVersion: cluster.Version4, DeleteExpiredKeys: &keyExpiry{ids, now.Earliest.UnixMilli()}})
}
