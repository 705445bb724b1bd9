package backup

import (
	"context"
	"fmt"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// bypassHeader exempts the root key from the restrictions of a bucket that it names.
const bypassHeader = "X-Kavrel-Bypass"

// accessBlock has the XML documents of the settings that can refuse a public ACL or policy, but leave existing ones in place.
type accessBlock struct {
	PublicAccessBlock string `json:"public_access_block,omitempty"`
	OwnershipControls string `json:"ownership_controls,omitempty"`
}

func (b *Bucket) getAccessBlock(ctx context.Context) (block accessBlock, err error) {
	if block.PublicAccessBlock, err = b.getDocument(ctx, "", "publicAccessBlock"); err == nil {
		block.OwnershipControls, err = b.getDocument(ctx, "", "ownershipControls")
	}
	// A backup precedes an upgrade, and nodes of cluster version 4 have neither setting.
	if hasStatus(err, http.StatusNotImplemented) {
		return accessBlock{}, nil
	}
	return block, err
}

// hasGrants reports whether the ACL or the policy allows anything. `cluster import` leaves a bucket only its Denies.
func (a bucketAccess) hasGrants(bucketName string) bool {
	return a.IsPublicRead || a.IsPublicList || policy.Intersect(&cluster.Bucket{Name: bucketName, Policy: a.Policy}, "")
}

// checkDenies fails if the policy of a has a Deny that saved lacks, which a restore would bypass and then remove.
func (a bucketAccess) checkDenies(saved bucketAccess, bucketName string) error {
	bucket := &cluster.Bucket{Name: bucketName, Policy: saved.Policy}
	if policy.Intersect(bucket, ""); policy.Intersect(bucket, a.Policy) {
		return fmt.Errorf("the policy of bucket %q has a Deny that the file lacks; delete the policy, repeat the command, and add the Deny again", bucketName)
	}
	return nil
}

// bypassSavedAccessBlock lets the restore set public ACLs and policies, unless the bucket's accessBlock differs from saved.
func (r *restorer) bypassSavedAccessBlock(ctx context.Context, saved accessBlock) error {
	if saved == (accessBlock{}) {
		return nil
	}
	current, err := r.getAccessBlock(ctx)
	if err == nil && current == saved {
		r.bypassedRestrictions += ",public-access-block"
	}
	return err
}
