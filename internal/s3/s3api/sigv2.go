package s3api

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"mime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	sigV2Prefix       = "AWS "
	sigV2KeyParameter = "AWSAccessKeyId"
)

// isSigV2Parameter reports whether name belongs to a SigV2 URL, in which boto3 also repeats two signed headers.
func isSigV2Parameter(name string) bool {
	switch name {
	case sigV2KeyParameter, "Signature", "Expires", "content-type", "content-md5":
		return true
	}
	return false
}

// isSubresource reports whether SigV2 signs the query parameter name. It includes every selector of an object
// operation and of a write, so that nobody can turn a presigned URL into another one of those by adding to it.
func isSubresource(name string) bool {
	switch name {
	case "accelerate", "acl", "analytics", "attributes", "cors", "delete", "inventory", "legal-hold", "lifecycle",
		"location", "logging", "metrics", "notification", "object-lock", "partNumber", "policy", "replication",
		"requestPayment", "restore", "retention", "select", "select-type", "tagging", "torrent", "uploadId",
		"uploads", "versionId", "versioning", "versions", "website", "encryption", "ownershipControls", "publicAccessBlock", policyWithACLParameter:
		return true
	}
	return strings.HasPrefix(name, "response-")
}

// authenticateSigV2 verifies a Signature Version 2 in the Authorization header or in the query.
func (r *request) authenticateSigV2() error {
	// Hoisting first makes the signature cover the x-amz-* parameters.
	if err := cmp.Or(r.hoistQueryHeaders(), r.checkSigV2Subresources()); err != nil {
		return err
	}
	parse := r.parseSigV2Header
	if r.query.Has(sigV2KeyParameter) {
		parse = r.parseSigV2Query
	}
	accessKeyID, signature, date, err := parse()
	if err != nil {
		return err
	}
	path := r.http.URL.EscapedPath()
	if r.isVirtualHost {
		path = "/" + r.bucketName + path
	}
	return r.verifyAccessKey(accessKeyID, r.getSessionToken(), func(secret string) error {
		err := verifySigV2(secret, r.buildSigV2String(date, path), signature)
		if err != nil && r.key == "" && !strings.HasSuffix(path, "/") {
			// boto3 signs "/bucket/" although it sends "/bucket".
			return verifySigV2(secret, r.buildSigV2String(date, path+"/"), signature)
		}
		return err
	})
}

// checkSigV2Subresources refuses a value that the string to sign, which holds it unescaped, cannot delimit.
func (r *request) checkSigV2Subresources() error {
	startsSubresource := func(text string) bool {
		name, _, _ := strings.Cut(text, "=")
		return isSubresource(name)
	}
	for _, parameter := range r.query {
		if isSubresource(parameter.Name) &&
			(strings.Contains(parameter.Value, "\n") || slices.ContainsFunc(strings.Split(parameter.Value, "&")[1:], startsSubresource)) {
			return newSigV2Error("a line feed or another parameter in the value of " + parameter.Name)
		}
	}
	return nil
}

// checkSigV2URL refuses a request whose SigV2 URL might have been signed for less than it would do.
func (r *request) checkSigV2URL() error {
	if r.accessKey == nil || !r.query.Has(sigV2KeyParameter) {
		return nil
	}
	// The holder of the URL could change or remove such a parameter. storedACLParameter selects no other data.
	if slices.ContainsFunc(r.route.parameters, func(name string) bool { return !isSubresource(name) && name != storedACLParameter }) {
		return newSigV2Error("the parameters of " + r.route.name)
	}
	// A line feed in a value that the signer took from a user adds any header that sorts after that value's.
	for _, name := range [...]string{copySourceHeader, lockModeHeader, legalHoldHeader} {
		if r.http.Header[name] != nil {
			return newSigV2Error(strings.ToLower(name) + " in a URL")
		}
	}
	if r.accessKey.AllowsAmbiguousSigV2 {
		return nil
	}
	for name := range r.http.Header {
		if name == taggingHeader || strings.HasPrefix(name, userMetadataPrefix) {
			return newAmbiguityError("metadata or tags in a URL")
		}
	}
	// An ampersand in an override that the signer took from a user adds a version ID.
	isOverride := func(parameter sigv4.Parameter) bool { return strings.HasPrefix(parameter.Name, "response-") }
	if r.query.Has("versionId") && slices.ContainsFunc(r.query, isOverride) {
		return newAmbiguityError("a response-* parameter beside versionId")
	}
	// It also adds any later override, such as a type under which the user's upload would run scripts.
	dispositionType, _, _ := strings.Cut(r.query.Get("response-content-disposition"), ";")
	if contentType := r.query.Get("response-content-type"); contentType != "" && canRunScripts(contentType) &&
		!strings.EqualFold(strings.Trim(dispositionType, " \t"), "attachment") &&
		slices.ContainsFunc(r.query, func(p sigv4.Parameter) bool { return isOverride(p) && p.Name < "response-content-type" }) {
		return newAmbiguityError("the type of a web page beside another response-* parameter")
	}
	return r.requireOfBucket(func(bucket *cluster.Bucket) error {
		if clusterMap := r.server.backend.GetMap(); bucket == nil && clusterMap != nil {
			bucket = clusterMap.Buckets[r.bucketName]
		}
		// boto3 leaves ?legal-hold and ?retention out of the signature, which is then that of a PutObject or GetObject.
		if bucket != nil && bucket.ID != 0 && bucket.ObjectLock.IsEnabled {
			return r.refuseAttempt(newAmbiguityError("a URL for a bucket with object lock"))
		}
		return nil
	})
}

// canRunScripts reports whether a browser renders contentType as a document, or guesses the type.
func canRunScripts(contentType string) bool {
	mediaType, _, err := mime.ParseMediaType(contentType)
	group, subtype, _ := strings.Cut(mediaType, "/")
	return err != nil || group == "multipart" || strings.HasSuffix(subtype, "+xml") ||
		slices.Contains([]string{"", "*", "unknown", "html", "xml", "xsl"}, subtype)
}

func newAmbiguityError(subject string) *object.Error {
	return object.ErrAccessDenied.WithMessage("SigV2 cannot safely sign %s. Sign the request with SigV4, or use a key created with --ambiguous-sigv2.", subject)
}

func newSigV2Error(subject string) error {
	return object.ErrAccessDenied.WithMessage("SigV2 cannot safely sign %s. Sign the request with SigV4.", subject)
}

func (r *request) parseSigV2Header() (accessKeyID, signature, date string, err error) {
	accessKeyID, signature, _ = strings.Cut(strings.TrimPrefix(r.getHeader("Authorization"), sigV2Prefix), ":")
	if signature == "" {
		return "", "", "", object.ErrInvalidArgument.WithMessage("The Authorization header is not AWS ID:SIGNATURE.")
	}
	amzDate := r.getHeader("X-Amz-Date")
	if amzDate == "" {
		date = r.getHeader("Date")
	}
	signedTime, err := sigv4.ParseHTTPDate(cmp.Or(amzDate, date))
	if err != nil || signedTime.Unix() < 0 {
		return "", "", "", sigv4.ErrInvalidDate
	}
	if err := r.checkAtStartTime(func(now time.Time) error {
		if now.Sub(signedTime).Abs() > sigv4.MaxClockSkew {
			return sigv4.ErrTimeSkewed
		}
		return nil
	}); err != nil {
		return "", "", "", err
	}
	r.signedTime = signedTime
	return accessKeyID, signature, date, nil
}

func (r *request) parseSigV2Query() (accessKeyID, signature, date string, err error) {
	date = r.query.Get("Expires")
	expiry, err := strconv.ParseInt(date, 10, 64)
	if err != nil || r.getHeader("Authorization") != "" {
		return "", "", "", fmt.Errorf("%w: a SigV2 URL needs a numeric Expires and no Authorization header", sigv4.ErrMalformed)
	}
	if err := r.checkAtStartTime(func(now time.Time) error {
		if now.Unix() > expiry {
			return sigv4.ErrExpired
		}
		return nil
	}); err != nil {
		return "", "", "", err
	}
	// The signature decides whether a header that differs from the parameter is allowed.
	err = r.hoistAbsentHeaders("content-type", "content-md5", "Content-Type", "Content-MD5")
	return r.query.Get(sigV2KeyParameter), r.query.Get("Signature"), date, err
}

func (r *request) buildSigV2String(date, path string) string {
	lines := []string{r.http.Method, r.getHeader("Content-Md5"), r.getHeader("Content-Type"), date}
	amzHeaders := map[string]string{}
	for name, values := range r.http.Header {
		if strings.HasPrefix(name, amzPrefix) {
			amzHeaders[strings.ToLower(name)] = strings.Join(values, ",")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(amzHeaders)) {
		lines = append(lines, name+":"+amzHeaders[name])
	}
	subresources := slices.DeleteFunc(slices.Clone(r.query), func(p sigv4.Parameter) bool { return !isSubresource(p.Name) })
	slices.SortFunc(subresources, func(a, b sigv4.Parameter) int { return strings.Compare(a.Name, b.Name) })
	separator := "?"
	for _, parameter := range subresources {
		path += separator + parameter.Name
		if parameter.Value != "" {
			path += "=" + parameter.Value
		}
		separator = "&"
	}
	return strings.Join(append(lines, path), "\n")
}

func verifySigV2(secret, stringToSign, signature string) error {
	digest := hmac.New(sha1.New, []byte(secret))
	digest.Write([]byte(stringToSign))
	if !hmac.Equal([]byte(base64.StdEncoding.EncodeToString(digest.Sum(nil))), []byte(signature)) {
		return &sigv4.MismatchError{StringToSign: stringToSign}
	}
	return nil
}
