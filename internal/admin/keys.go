package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/webidentity"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// keyFenceTimeout bounds the wait of a revocation for unavailable shards.
const keyFenceTimeout = 5 * time.Second

// CreateKey creates an access key with the request's name, scope, rights and expiry, and returns it with its secret.
func (s *Server) CreateKey(ctx context.Context, request *adminapi.Key) (*adminapi.Key, error) {
	if err := validateKey(request); err != nil {
		return nil, err
	}
	if m := s.config.Control.GetMap(); request.CanReplicate && (m == nil || m.ClusterVersion < cluster.Version5) {
		return nil, newBadRequest("--replicate requires cluster version %d", cluster.Version5)
	}
	var compactPolicy string
	if request.Policy != "" {
		var err error
		if compactPolicy, err = policy.CompactIdentityPolicy(request.Policy); err != nil {
			return nil, newBadRequest("--policy: %v", err)
		}
	}
	key, err := s.config.Control.CreateAccessKey(ctx, cluster.AccessKey{
		Name: request.Name, Buckets: request.Buckets, Prefixes: request.Prefixes, ExpiresUnixMilli: request.ExpiresUnixMilli,
		IsReadOnly: request.IsReadOnly, IsDeleteDenied: request.IsDeleteDenied, CanPublish: request.CanPublish, CanConfigure: request.CanConfigure,
		Policy: compactPolicy, WebIdentity: cluster.WebIdentity{Issuer: request.OIDCIssuer, Audience: request.OIDCAudience},
		AllowsAmbiguousSigV2: request.AllowsAmbiguousSigV2, CanReplicate: request.CanReplicate,
	})
	if err != nil {
		return nil, err
	}
	described := describeKey(key)
	described.SecretKey, described.Notices = key.Secret, listScopeNotices(s.config.Control.GetMap(), key)
	return &described, nil
}

func validateKey(key *adminapi.Key) error {
	for _, name := range key.Buckets {
		if err := object.ValidateNewBucket(name, 0); err != nil {
			return err
		}
	}
	if err := webidentity.CheckURL(key.OIDCIssuer); err != nil && key.OIDCIssuer+key.OIDCAudience != "" {
		return newBadRequest("--oidc-issuer: %v", err)
	}
	switch {
	case key.OIDCIssuer != "" && (key.OIDCAudience == "" || key.Policy == ""):
		return newBadRequest("--oidc-issuer needs --oidc-audience and --policy, because each user of the provider gets the key's rights")
	case slices.Contains(key.Prefixes, ""):
		return newBadRequest("an empty prefix matches every object key; omit --prefix if that is intended")
	case key.CanReplicate && (!key.IsReadOnly || key.CanPublish || key.CanConfigure || len(key.Prefixes) > 0 || key.Policy != ""):
		return newBadRequest("--replicate is read-only otherwise, and excludes --publish, --configure, --prefix and --policy")
	case key.IsReadOnly && (key.CanPublish || key.CanConfigure):
		return newBadRequest("--read-only excludes --publish and --configure")
	case key.CanConfigure && (key.IsDeleteDenied || len(key.Prefixes) > 0):
		return newBadRequest("--configure excludes --no-delete and --prefix, because a bucket's settings can publish or expire all its objects")
	}
	return nil
}

func listScopeNotices(m *cluster.Map, key *cluster.AccessKey) (notices []string) {
	for _, name := range key.Buckets {
		if m.Buckets[name] == nil {
			notices = append(notices, fmt.Sprintf("Bucket %q does not exist. The key will apply to any later bucket with that name.", name))
		}
	}
	for _, prefix := range key.Prefixes {
		switch {
		case strings.Contains(prefix, "*") || strings.HasPrefix(prefix, "/"):
			notices = append(notices, fmt.Sprintf("Prefix %q is matched literally, including any * or leading /.", prefix))
		case !strings.HasSuffix(prefix, "/"):
			notices = append(notices, fmt.Sprintf("Prefix %q also matches %q. For one directory, use %q.", prefix, prefix+"0/", prefix+"/"))
		}
	}
	return notices
}

// ListKeys returns the access keys in ID order, without their secrets.
func (s *Server) ListKeys(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.Key, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return new(describeRecords(m.AccessKeys, describeKey)), nil
}

// RevokeKey deletes an access key and names the nodes that did not confirm it.
func (s *Server) RevokeKey(ctx context.Context, request *adminapi.RevokeRequest) (*adminapi.RevokeResult, error) {
	names, err := s.config.Control.RevokeAccessKey(ctx, request.AccessKey)
	if m := s.config.Control.GetMap(); err == nil && m.ClusterVersion >= cluster.Version5 {
		s.fenceKeys(ctx, m.Version)
	}
	return &adminapi.RevokeResult{UnconfirmedNodes: append([]string{}, names...)}, err
}

// fenceKeys commits object.Command.FenceKeys in each shard that answers within keyFenceTimeout. The leader of any other
// refuses the revoked key too, unless the result of RevokeKey names it.
func (s *Server) fenceKeys(ctx context.Context, mapVersion uint64) {
	ctx, cancel := context.WithTimeout(ctx, keyFenceTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(shardclient.MaxParallelShardCount)
	for _, target := range s.config.Shards.BroadcastCommand(ctx, object.Command{FenceKeys: &mapVersion}) {
		group.Go(func() error {
			return s.config.Shards.RunOnParts(target, func(part shardclient.Target) error {
				result, err := s.config.Shards.ProposeCommand(ctx, part, &object.Command{FenceKeys: &mapVersion})
				if err != nil {
					return err
				}
				return result.Error.AsError()
			})
		})
	}
	if err := group.Wait(); err != nil {
		s.config.Logger.Warn("a shard has not committed the revocation of an access key", "error", err)
	}
}

func describeKey(key *cluster.AccessKey) adminapi.Key {
	return adminapi.Key{
		AccessKey: key.ID, Name: key.Name, Buckets: key.Buckets, Prefixes: key.Prefixes,
		IsReadOnly: key.IsReadOnly, IsDeleteDenied: key.IsDeleteDenied, CanPublish: key.CanPublish, CanConfigure: key.CanConfigure,
		Policy: key.Policy, OIDCIssuer: key.WebIdentity.Issuer, OIDCAudience: key.WebIdentity.Audience,
		AllowsAmbiguousSigV2: key.AllowsAmbiguousSigV2, CreatedUnixMilli: key.CreatedUnixMilli, ExpiresUnixMilli: key.ExpiresUnixMilli,
		CanReplicate: key.CanReplicate,
	}
}
