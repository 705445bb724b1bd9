package s3api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/token"
)

// emptyBodyCRC32 is what the JavaScript SDK puts in every presigned upload URL beside the algorithm, whatever the body will be.
const emptyBodyCRC32 = "AAAAAA=="

// authenticate verifies the request's signature, if it has one, and sets r.accessKey.
func (r *request) authenticate() error {
	if err := r.correctStartTime(); err != nil {
		return err
	}
	r.signedTime = r.startTime
	if strings.HasPrefix(r.getHeader("Authorization"), sigV2Prefix) || r.query.Has(sigV2KeyParameter) {
		return r.authenticateSigV2()
	}
	authorization, err := sigv4.Parse(r.http, r.query)
	if err == nil && authorization.IsPresigned {
		err = r.hoistSignedHeaders(&authorization)
	}
	if err == nil {
		err = r.verifyAccessKey(authorization.AccessKeyID, r.getSessionToken(), func(secret string) error {
			return r.verifySigV4(&authorization, secret)
		})
		if r.authorization = authorization; !authorization.IsPresigned {
			r.signedTime = authorization.GetSignedTime()
		}
		if err == nil && r.isMutation() {
			// The JavaScript SDK v2 signs this header only as a parameter.
			err = r.hoistAbsentHeaders("Content-Type")
		}
	}
	if err != nil && !errors.Is(err, sigv4.ErrUnsigned) {
		return err
	}
	return r.hoistQueryHeaders()
}

// correctStartTime keeps a wrong clock from extending or ending a signature or a key.
func (r *request) correctStartTime() error {
	now, err := r.waitForTime(r.ctx)
	if err != nil {
		return err
	}
	if now.Latest.Sub(r.startTime).Abs() > time.Second && !now.IsAmbiguous() {
		// SDKs sign by this header once they have noticed a skew.
		r.setHeader("Date", now.Latest.UTC().Format(http.TimeFormat))
	}
	r.earliestStartTime, r.startTime = now.Earliest, now.Latest
	return nil
}

// checkAtStartTime returns the result of check for r.startTime. Its refusal reaches the client as 503 if the true time may be one that check accepts.
func (r *request) checkAtStartTime(check func(now time.Time) error) error {
	err := check(r.startTime)
	if err != nil && r.earliestStartTime.Before(r.startTime) && check(r.earliestStartTime) == nil {
		r.isTimeAmbiguous.Store(true)
	}
	return err
}

func (r *request) verifySigV4(authorization *sigv4.Authorization, secret string) error {
	return r.checkAtStartTime(func(now time.Time) error {
		return r.server.verifier.Verify(r.http, r.query, authorization, secret, now)
	})
}

// waitForTime returns the result of Config.WaitForTime, or the time of Config.Clock if that is nil.
func (r *request) waitForTime(ctx context.Context) (cluster.TimeInterval, error) {
	if r.server.waitForTime == nil {
		now := r.server.clock.Now()
		return cluster.TimeInterval{Earliest: now, Latest: now}, nil
	}
	now, err := r.server.waitForTime(ctx)
	if now.IsAmbiguous() {
		r.isTimeAmbiguous.Store(true)
	}
	return now, err
}

// verifyAccessKey sets r.accessKey to the key with the given ID whose secret verifySignature accepts.
func (r *request) verifyAccessKey(id, sessionToken string, verifySignature func(secret string) error) (err error) {
	if sessionToken != "" {
		return r.verifySession(id, sessionToken, verifySignature)
	}
	r.claimedKeyID = id
	for index := range r.server.rootKeys {
		if key := &r.server.rootKeys[index]; key.ID == id {
			if err = verifySignature(key.Secret); err == nil {
				return r.acceptAccessKey(key, object.Caller{}, nil)
			}
		}
	}
	if err != nil {
		return err
	}
	key, caller, err := r.findAccessKey(id)
	if err != nil {
		return err
	}
	if err := verifySignature(key.Secret); err != nil {
		return err
	}
	return r.acceptAccessKey(key, caller, nil)
}

// acceptAccessKey replaces all of the request's principal, because a form can have a second signature.
func (r *request) acceptAccessKey(key *cluster.AccessKey, caller object.Caller, session *token.Session) error {
	if refusal := (object.Caller{ExpiresUnixMilli: key.ExpiresUnixMilli}).Check(nil, cluster.TimeInterval{Earliest: r.earliestStartTime, Latest: r.startTime}); refusal != nil {
		return refusal
	}
	r.accessKey, r.caller, r.session = key, caller, session
	r.keyPolicy, r.sessionPolicy = r.server.policies.GetIdentityPolicy(key.Policy), r.server.policies.GetIdentityPolicy(getOrZero(session).Policy)
	return nil
}

// confirmAccessKey precedes a change of a bucket, which no shard authorizes.
func (r *request) confirmAccessKey() (err error) {
	if r.caller != (object.Caller{}) {
		_, err = r.syncMap(syncTimeout)
	}
	return err
}

// hoistQueryHeaders turns the x-amz-* parameters of a presigned URL into the headers that they stand for.
func (r *request) hoistQueryHeaders() error {
	for _, parameter := range r.query {
		if !hasPrefixFold(parameter.Name, "x-amz-") {
			continue
		}
		if !httpguts.ValidHeaderFieldName(parameter.Name) {
			return object.ErrInvalidArgument.WithMessage("Query parameter %q is not a valid header name.", parameter.Name)
		}
		name := http.CanonicalHeaderKey(parameter.Name)
		isPlaceholder := r.query.Get("x-amz-checksum-crc32") == emptyBodyCRC32 && r.query.Get("x-amz-sdk-checksum-algorithm") == "CRC32" &&
			(name == "X-Amz-Checksum-Crc32" || name == sdkAlgorithmHeader)
		if !isPlaceholder && !isSigV4Field(name) {
			if err := r.hoistParameter(name, parameter.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

// hoistSignedHeaders takes each header that a URL signs and its request lacks from the query, where the JavaScript SDK v2 repeats it.
func (r *request) hoistSignedHeaders(authorization *sigv4.Authorization) error {
	for _, parameter := range r.query {
		if name := parameter.Name; (hasPrefixFold(name, amzPrefix) || isRepeatedHeader(name)) && authorization.IsHeaderSigned(name) {
			if err := r.hoistAbsentHeaders(name); err != nil {
				return err
			}
		}
	}
	return nil
}

// hoistAbsentHeaders hoists each of the named parameters whose header the request lacks.
func (r *request) hoistAbsentHeaders(names ...string) error {
	for _, name := range names {
		if value := r.query.Get(name); value != "" && r.http.Header.Values(name) == nil {
			if err := r.hoistParameter(http.CanonicalHeaderKey(name), value); err != nil {
				return err
			}
		}
	}
	return nil
}

// hoistParameter sets the header with the canonical name to the value of a query parameter. A line feed in it
// would add a line to SigV2's string to sign, and no signature covers the choice between two values.
func (r *request) hoistParameter(name, value string) error {
	if err := checkHeaderText(strings.ToLower(name), value); err != nil {
		return err
	}
	value = strings.Trim(value, " \t")
	if values := r.http.Header[name]; values != nil && !slices.Equal(values, []string{value}) {
		return object.ErrInvalidArgument.WithMessage("The query and the headers give %s more than one value.", strings.ToLower(name))
	}
	r.http.Header[name] = []string{value}
	return nil
}

// isSigV4Field reports whether the canonical name belongs to the signature of a URL or form.
func isSigV4Field(name string) bool {
	switch name {
	case "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-Signedheaders",
		"X-Amz-Signature", sigv4.PayloadHashHeader:
		return true
	}
	return false
}
