package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	accessKeyIDLength = 20
	secretLength      = 40
)

// CreateAccessKey records a key with the name, scope, rights and expiry of template. An empty ID or Secret is generated.
// It returns once every live node knows the key, or with ErrConflict if the ID exists.
func (c *Client) CreateAccessKey(ctx context.Context, template cluster.AccessKey) (*cluster.AccessKey, error) {
	template.ID = cmp.Or(template.ID, ("KV" + rand.Text())[:accessKeyIDLength])
	template.Secret = cmp.Or(template.Secret, (rand.Text() + rand.Text())[:secretLength])
	// Only a leader of an earlier release keeps this time.
	template.CreatedUnixMilli = time.Now().UnixMilli()
	if requiredVersion, feature := getRequiredKeyVersion(&template); requiredVersion != 0 {
		m, err := c.SyncMap(ctx)
		if err != nil {
			return nil, err
		}
		if m.ClusterVersion < requiredVersion {
			return nil, newRefusal(ErrUnsupported, "a key %s needs version %d, and the cluster has %d", feature, requiredVersion, m.ClusterVersion)
		}
	}
	if err := c.executeAndConfirm(ctx, &command{CreateAccessKey: &template}); err != nil {
		return nil, err
	}
	return cmp.Or(c.GetMap().AccessKeys[template.ID], &template), nil
}

// RevokeAccessKey deletes a key, or returns ErrNoSuchKey. It returns the sorted names of the nodes that did not
// confirm, which accept the key until they receive the current map.
func (c *Client) RevokeAccessKey(ctx context.Context, id string) (unconfirmedNames []string, err error) {
	if err := c.execute(ctx, &command{RevokeAccessKey: &id}); err != nil {
		return nil, err
	}
	m := c.GetMap()
	for _, node := range c.confirmMap(ctx, m, listNodes(m, func(*cluster.Node) bool { return true })) {
		unconfirmedNames = append(unconfirmedNames, m.Nodes[node].Name)
	}
	slices.Sort(unconfirmedNames)
	return unconfirmedNames, nil
}

// getRequiredKeyVersion returns the lowest cluster version that stores all fields of key, and the feature that needs it.
// The version is zero if every serving version does.
func getRequiredKeyVersion(key *cluster.AccessKey) (version uint32, feature string) {
	switch {
	case key.Policy != "" || key.WebIdentity != (cluster.WebIdentity{}):
		return cluster.Version5, "with a policy or an identity provider"
	case key.AllowsAmbiguousSigV2:
		return cluster.Version4, "for ambiguous SigV2 URLs"
	}
	return 0, ""
}
