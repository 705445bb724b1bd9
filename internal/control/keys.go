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
	template.CreatedUnixMilli = time.Now().UnixMilli()
	if template.AllowsAmbiguousSigV2 || template.Policy != "" || template.WebIdentity != (cluster.WebIdentity{}) {
		m, err := c.SyncMap(ctx)
		if err != nil {
			return nil, err
		}
		if m.ClusterVersion < cluster.Version4 {
			return nil, newRefusal(ErrUnsupported, "a key with a policy, an identity provider or ambiguous SigV2 URLs needs version %d, and the cluster has %d", cluster.Version4, m.ClusterVersion)
		}
	}
	if err := c.executeAndConfirm(ctx, &command{CreateAccessKey: &template}); err != nil {
		return nil, err
	}
	return &template, nil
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
