package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/token"
	"github.com/kavrel/kavrel/internal/s3/webidentity"
)

const (
	stsNamespace = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxSTSBodyBytes has room for a policy and for the 20,000 characters that AWS allows an identity token.
	maxSTSBodyBytes        = 32 << 10
	defaultSessionLifetime = time.Hour
	// defaultSubject is that of a session without a name. MinIO's SDKs send none.
	defaultSubject = "session"
	// quotaTagKey names the session tag that sets token.Session.QuotaBytes.
	quotaTagKey, quotaKeyParameter, quotaValueParameter = "kavrel:prefix-bytes", "Tags.member.1.Key", "Tags.member.1.Value"
)

var (
	errExpiredIdentity   = newError("ExpiredTokenException", http.StatusBadRequest, "The identity token has expired.")
	errInvalidAction     = newError("InvalidAction", http.StatusBadRequest, "The action is not implemented.")
	errInvalidIdentity   = newError("InvalidIdentityToken", http.StatusBadRequest, "The identity token is invalid.")
	errIssuerUnavailable = newError("IDPCommunicationError", http.StatusBadRequest, "The identity provider does not answer.")
	errSessionPolicy     = newError("MalformedPolicyDocument", http.StatusBadRequest, "The session policy is malformed.")
	errUnsignedSTS       = newError("MissingAuthenticationToken", http.StatusForbidden, "The request has no signature.")
	errValidation        = newError("ValidationError", http.StatusBadRequest, "A parameter is invalid.")
)

// stsOperation is one action of the Security Token Service, whose requests name no bucket.
type stsOperation struct {
	route
	// answer returns the content of the result element.
	answer func(*request, url.Values) (any, error)
}

var (
	unknownSTSRoute = route{name: "STS", flags: isSTS}
	stsOperations   = []stsOperation{
		{route{name: "AssumeRole", flags: isSTS, parameters: []string{
			"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "ExternalId", quotaKeyParameter, quotaValueParameter,
		}}, assumeRole},
		{route{name: "AssumeRoleWithWebIdentity", flags: isSTS | skipsAuthorization, parameters: []string{
			"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "WebIdentityToken",
		}}, assumeRoleWithWebIdentity},
		{route{name: "GetCallerIdentity", flags: isSTS}, getCallerIdentity},
	}
)

type sessionResult struct {
	Credentials struct {
		AccessKeyID                               string `xml:"AccessKeyId"`
		SecretAccessKey, SessionToken, Expiration string
	}
	AssumedRoleUser struct {
		ARN string `xml:"Arn"`
		ID  string `xml:"AssumedRoleId"`
	}
	Subject  string `xml:"SubjectFromWebIdentityToken,omitempty"`
	Provider string `xml:",omitempty"`
	Audience string `xml:",omitempty"`
}

// namesSTSAction reports whether the request, whose address is parsed, is for STS.
func (r *request) namesSTSAction() bool {
	return r.bucketName == "" && (r.http.Method == http.MethodPost || r.http.Method == http.MethodGet && r.query.Has("Action"))
}

func (r *request) isSTS() bool { return r.route != nil && r.route.flags&isSTS != 0 }

func (r *request) serveSTS() error {
	r.route = &unknownSTSRoute
	body, err := r.server.documents.readAll(io.LimitReader(&r.body, maxSTSBodyBytes+1))
	if err = cmp.Or(err, r.correctStartTime()); err != nil {
		return err
	}
	if len(body) > maxSTSBodyBytes {
		return errValidation.WithMessage("The body has over %d bytes.", maxSTSBodyBytes)
	}
	parameters, err := url.ParseQuery(r.http.URL.RawQuery + "&" + string(body))
	if err != nil {
		return errValidation.WithMessage("The parameters are not URL-encoded.")
	}
	operation, err := findSTSOperation(parameters)
	if err != nil {
		return err
	}
	if r.route = &operation.route; r.route.flags&skipsAuthorization == 0 {
		if err := r.authenticateSTS(body); err != nil {
			return err
		}
	}
	result, err := operation.answer(r, parameters)
	if err != nil {
		return err
	}
	r.setHeader("Cache-Control", "no-store")
	r.setHeader("X-Amzn-Requestid", r.id)
	return r.writeDocument(http.StatusOK, newRootElement(stsNamespace, operation.name+"Response"), struct {
		Result    namedElement
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{namedElement{operation.name + "Result", result}, r.id})
}

// findSTSOperation refuses each parameter that the operation would not give its effect.
func findSTSOperation(parameters url.Values) (*stsOperation, error) {
	index := slices.IndexFunc(stsOperations, func(o stsOperation) bool { return o.name == parameters.Get("Action") })
	if index < 0 {
		return nil, errInvalidAction.WithMessage("Action is %.60q, expected AssumeRole, AssumeRoleWithWebIdentity or GetCallerIdentity.", parameters.Get("Action"))
	}
	operation := &stsOperations[index]
	for name, values := range parameters {
		switch {
		case len(values) > 1:
			return nil, errValidation.WithMessage("Parameter %.60q has %d values, expected one.", name, len(values))
		case name == "Action" || name == "Version" || values[0] == "" || hasPrefixFold(name, amzPrefix):
		case !slices.Contains(operation.parameters, name):
			return nil, errValidation.WithMessage("Parameter %.60q is not implemented for %s.", name, operation.name)
		}
	}
	return operation, nil
}

func (r *request) authenticateSTS(body []byte) error {
	authorization, err := sigv4.ParseSTS(r.http, r.query, body)
	if errors.Is(err, sigv4.ErrUnsigned) {
		return errUnsignedSTS
	} else if err != nil {
		return err
	}
	return r.verifyAccessKey(authorization.AccessKeyID, r.getSessionToken(), func(secret string) error {
		return r.verifySigV4(&authorization, secret)
	})
}

func assumeRole(r *request, parameters url.Values) (any, error) {
	switch {
	case r.isRoot():
		return nil, object.ErrAccessDenied.WithMessage("The root key cannot issue sessions, because they could not be revoked. Use a key from `kavrel key create`.")
	case r.session != nil:
		return nil, object.ErrAccessDenied.WithMessage("A session cannot issue another one. Sign with its access key.")
	}
	session := token.Session{Subject: defaultSubject}
	if parameters.Has("RoleSessionName") {
		session.Subject = parameters.Get("RoleSessionName")
	}
	if key, value := parameters.Get(quotaKeyParameter), parameters.Get(quotaValueParameter); key != "" || value != "" {
		if session.QuotaBytes, _ = strconv.ParseInt(value, 10, 64); key != quotaTagKey || session.QuotaBytes <= 0 {
			return nil, errValidation.WithMessage("The session tag is %.60q=%.30q, expected %s and a number of bytes above 0.", key, value, quotaTagKey)
		}
	}
	return r.issueSession(r.accessKey, session, parameters)
}

func assumeRoleWithWebIdentity(r *request, parameters url.Values) (any, error) {
	keyID, isRole := strings.CutPrefix(parameters.Get("RoleArn"), policy.RoleARNPrefix)
	if !isRole {
		return nil, errValidation.WithMessage("RoleArn is %.100q, expected %sACCESS_KEY_ID.", parameters.Get("RoleArn"), policy.RoleARNPrefix)
	}
	parent, _, err := r.findAccessKey(keyID)
	if errors.Is(err, object.ErrInvalidAccessKeyID) || err == nil && parent.WebIdentity.Issuer == "" {
		return nil, object.ErrAccessDenied.WithMessage("RoleArn names no key that was created with --oidc-issuer.")
	} else if err != nil {
		return nil, err
	}
	verifyIdentity := func(now time.Time) (string, error) {
		return r.server.identities.Verify(r.ctx, parent.WebIdentity, parameters.Get("WebIdentityToken"), now)
	}
	subject, err := verifyIdentity(r.startTime)
	switch {
	case errors.Is(err, webidentity.ErrExpired):
		if _, err := verifyIdentity(r.earliestStartTime); err == nil {
			return nil, object.ErrExpiryUnknown
		}
		return nil, errExpiredIdentity
	case errors.Is(err, webidentity.ErrUnavailable):
		// The cause is for the operator, since it can quote an internal server.
		r.logFailure(err, errIssuerUnavailable, false)
		return nil, errIssuerUnavailable
	case err != nil:
		return nil, errInvalidIdentity.WithMessage("%.300s", err)
	}
	result, err := r.issueSession(parent, token.Session{Subject: subject}, parameters)
	if err != nil {
		return nil, err
	}
	result.Subject, result.Provider, result.Audience = subject, parent.WebIdentity.Issuer, parent.WebIdentity.Audience
	return result, nil
}

// issueSession completes session from parameters, and makes it the principal that the audit log names.
func (r *request) issueSession(parent *cluster.AccessKey, session token.Session, parameters url.Values) (*sessionResult, error) {
	if err := r.checkClusterVersion(cluster.Version5, r.route.name); err != nil {
		return nil, err
	}
	lifetime := defaultSessionLifetime
	if parameters.Has("DurationSeconds") {
		seconds, _ := strconv.ParseUint(parameters.Get("DurationSeconds"), 10, 32)
		if lifetime = time.Duration(seconds) * time.Second; lifetime == 0 || lifetime > token.MaxLifetime {
			return nil, errValidation.WithMessage("DurationSeconds is %.30q, expected 1 to %.0f.", parameters.Get("DurationSeconds"), token.MaxLifetime.Seconds())
		}
	}
	session.ExpiresUnixMilli = r.startTime.Add(lifetime).UnixMilli()
	// An empty Policy is refused too, so that an unset variable does not grant all rights of the parent.
	if session.Policy = parameters.Get("Policy"); parameters.Has("Policy") {
		compact, err := policy.CompactIdentityPolicy(session.Policy)
		if err != nil {
			return nil, errSessionPolicy.WithMessage("%s", err)
		}
		session.Policy = compact
	}
	credentials, err := token.Issue(parent, session, r.startTime.UnixMilli())
	if errors.Is(err, token.ErrExpired) && r.earliestStartTime.UnixMilli() < parent.ExpiresUnixMilli {
		return nil, object.ErrExpiryUnknown
	} else if errors.Is(err, token.ErrExpired) {
		return nil, object.ErrInvalidAccessKeyID
	} else if err != nil {
		return nil, errValidation.WithMessage("%s", err)
	}
	r.accessKey, r.session = parent, &session
	var result sessionResult
	result.Credentials.AccessKeyID, result.Credentials.SecretAccessKey = credentials.AccessKeyID, credentials.SecretAccessKey
	result.Credentials.SessionToken, result.Credentials.Expiration = credentials.SessionToken, formatISOTime(credentials.ExpiresUnixMilli)
	result.AssumedRoleUser.ARN, result.AssumedRoleUser.ID = r.describeCaller()
	return &result, nil
}

// describeCaller returns the ARN and the user ID that STS reports.
func (r *request) describeCaller() (arn, userID string) {
	if r.session != nil {
		return "arn:aws:sts::" + policy.AccountID + ":assumed-role/" + r.getCallerID(), r.accessKey.ID + ":" + r.session.Subject
	}
	return policy.KeyARNPrefix + r.accessKey.ID, r.accessKey.ID
}

func getCallerIdentity(r *request, _ url.Values) (any, error) {
	arn, userID := r.describeCaller()
	return struct {
		ARN     string `xml:"Arn"`
		UserID  string `xml:"UserId"`
		Account string
	}{arn, userID, policy.AccountID}, nil
}

// writeSTSError sends failure in the form that the SDKs for STS parse.
func (r *request) writeSTSError(failure *object.Error) error {
	type detail struct{ Type, Code, Message string }
	content := detail{"Sender", failure.Code, failure.Message}
	if failure.HTTPStatus >= http.StatusInternalServerError {
		content.Type = "Receiver"
	} else if failure.Is(object.ErrInvalidAccessKeyID) {
		content.Code = "InvalidClientTokenId"
	}
	return r.writeDocument(failure.HTTPStatus, newRootElement(stsNamespace, "ErrorResponse"), struct {
		Error     detail
		RequestID string `xml:"RequestId"`
	}{content, r.id})
}

// namedElement is content under an element name that is chosen at run time.
type namedElement struct {
	name    string
	content any
}

// MarshalXML implements xml.Marshaler.
func (e namedElement) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(e.content, newRootElement("", e.name))
}
