package process

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

// checkVersion5Refusals asks a cluster below version 5 for each feature of that version. upgraded runs this build, and
// released does not. Whatever were stored would differ between their replicas at the next comparison.
func (a *archive) checkVersion5Refusals(t *testing.T, upgraded, released *localcluster.Node) error {
	const (
		bucket     = "refusals"
		denyPolicy = `{"Statement": [{"Effect": "Deny", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::refusals/*"}]}`
		keyPolicy  = `{"Statement": [{"Effect": "Allow", "Action": "s3:GetObject", "Resource": "*"}]}`
		encryption = "<Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule>"
	)
	a.node = upgraded
	a.put(bucket, "")
	a.put(bucket+"?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	a.put(bucket+"/source", "body")
	errs := []error{a.err}
	for _, request := range []struct {
		method, target, body string
		headers              []string
	}{
		{http.MethodPut, bucket + "/key", "body", []string{"X-Amz-Storage-Class: STANDARD_IA"}},
		{http.MethodPut, bucket + "/key", "", []string{"X-Amz-Storage-Class: STANDARD_IA", "X-Amz-Copy-Source: " + bucket + "/source"}},
		{http.MethodPost, bucket + "/key?uploads", "", []string{"X-Amz-Storage-Class: STANDARD_IA"}},
		{http.MethodPut, bucket + "/key", "body", []string{"X-Amz-Server-Side-Encryption: AES256"}},
		{http.MethodPut, bucket + "?lifecycle", transitionRules, nil},
		{http.MethodPut, bucket + "?policy", denyPolicy, nil},
		{http.MethodPut, bucket + "?encryption", "<ServerSideEncryptionConfiguration>" + encryption + "</ServerSideEncryptionConfiguration>", nil},
		{http.MethodPut, bucket + "?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>", nil},
		{http.MethodPut, bucket + "?ownershipControls", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>", nil},
	} {
		actual, err := a.roundTrip(a.root, request.method, request.target, []byte(request.body), request.headers)
		if err != nil || actual.status < http.StatusBadRequest || !bytes.Contains(actual.body, []byte("version 5")) {
			errs = append(errs, err, fmt.Errorf("%s %s %q: status %d and body %.300q, expected a refusal that names version 5",
				request.method, request.target, request.headers, actual.status, actual.body))
		}
	}

	policyPath := filepath.Join(t.TempDir(), "policy.json")
	require.NoError(t, os.WriteFile(policyPath, []byte(keyPolicy), 0o600))
	checkCommand := func(node *localcluster.Node, command, expected string) {
		if _, err := node.RunAdminCommand(a.ctx, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), expected) {
			errs = append(errs, errors.Join(fmt.Errorf("kavrel %s on %s: expected an error with %q", command, node.Name, expected), err))
		}
	}
	// Notifications, replications and imports need a webhook or a remote.
	settingCommands := []string{"config set erasure-code 2+1", "config set auto-split on", "config set skip-absent-after 5m", "config set feed-limit 2GiB"}
	for _, command := range append(settingCommands, "key create --policy "+policyPath, "key create --replicate --bucket "+bucket,
		"webhook add hook --url http://127.0.0.1:1/", "replication approve "+bucket+" --source 0000000000000001/0000000000000001 --yes",
		"replication retain "+bucket+" --days 3 --yes", "bucket quota "+bucket+" --bytes 1GiB", "bucket usage "+bucket+" --prefix user/",
		"shard split 0", "cluster erase-deleted") {
		checkCommand(upgraded, command, "version 5")
	}
	// An earlier release skips the unknown fields of a request.
	releasedBinary := released.Binary
	released.Binary = binaryPath
	for _, command := range append(settingCommands, "key create --policy "+policyPath) {
		checkCommand(released, command, "finish the upgrade")
	}
	released.Binary = releasedBinary
	return errors.Join(errs...)
}
