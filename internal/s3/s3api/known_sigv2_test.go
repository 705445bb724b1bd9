package s3api

import (
	"errors"
	"net/http"
	"net/url"
	"testing"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueSigV2URLCanBecomeAnotherRequest(t *testing.T) {
	root := newFixture(t)
	anonymous, legacyKey := root.withKey(nil), &cluster.AccessKey{AllowsAmbiguousSigV2: true}
	root.withKey(legacyKey)
	root.requireSuccess("PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	root.requireSuccess("PUT", "/photos/a", "data")
	var violation error

	const signedDisposition = "inline;filename=a&response-content-language=fr"
	forged := url.Values{"response-content-disposition": {"inline;filename=a"}, "response-content-language": {"fr"}}
	target := buildSigV2Target("/photos/a", forged, "GET\n\n\n"+lateExpiry+"\n/photos/a?response-content-disposition="+signedDisposition)
	if anonymous.send("GET", target, "").status == http.StatusOK {
		violation = errors.New("an override that was signed as part of a file name is accepted, expected status 403")
	}

	// This is the string that boto3 signs for PUT /vault/a?legal-hold.
	if anonymous.send("PUT", signSigV2Target(legacyKey, "/vault/a", nil, "PUT\n\n\n"+lateExpiry+"\n/vault/a"), "other").status == http.StatusOK {
		violation = errors.Join(violation, errors.New("the signature of a legal-hold URL uploads a version, expected status 403"))
	}
	knownissues.ExpectFailure(t, violation)
}
