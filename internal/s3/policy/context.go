package policy

import (
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// Request is what conditions can test of a request.
type Request struct {
	// SourceIP is invalid if it is unknown.
	SourceIP netip.Addr
	IsTLS    bool
	Time     time.Time
	Header   http.Header
	// Arguments are the x-amz-* headers, or the fields of a form.
	Arguments http.Header
	// ContinuesUpload means that the request adds a part or completes an upload, whose creation had the Arguments.
	ContinuesUpload bool
	// LookUpParameter returns a parameter of the query.
	LookUpParameter func(name string) (value string, isPresent bool)
}

// query is what the clauses of a Document are evaluated for.
type query struct {
	Principal
	action Action
	// resourceName is the resource's ARN without resourceARNPrefix.
	resourceName string
}

// valueType selects the operators that can test a contextKey.
type valueType uint8

const (
	stringValue valueType = 1 << iota
	numberValue
	dateValue
	booleanValue
	addressValue
)

// contextKey is a property of a request or its principal that a policy can name. None describes a stored object,
// because only the object's shard could decide such a condition together with the write.
type contextKey struct {
	types      valueType
	isVariable bool
	// resolveAlias, unless nil, returns the value that takes effect for a request's. A test passes for either.
	resolveAlias func(value string) string
	// isArgument means that the key is one of Request.Arguments.
	isArgument bool
	lookUp     func(*query) (value string, isPresent bool)
}

const subjectKeyName, userIDKeyName, anonymousUserID = "aws:username", "aws:userid", "anonymous"

// contextKeys has its names in lower case.
var contextKeys = map[string]*contextKey{
	subjectKeyName: {types: stringValue, isVariable: true, lookUp: func(q *query) (string, bool) { return q.Subject, q.Subject != "" }},
	userIDKeyName: {types: stringValue, isVariable: true, lookUp: func(q *query) (string, bool) {
		if q.AccessKey == nil {
			return anonymousUserID, true
		}
		return q.AccessKey.ID, true
	}},
	"aws:sourceip": {types: addressValue, lookUp: func(q *query) (string, bool) {
		return q.Request.SourceIP.Unmap().WithZone("").String(), q.Request.SourceIP.IsValid()
	}},
	"aws:securetransport": {types: booleanValue | stringValue, lookUp: func(q *query) (string, bool) { return strconv.FormatBool(q.Request.IsTLS), true }},
	"aws:currenttime":     {types: dateValue, lookUp: lookUpTime},
	"aws:epochtime":       {types: dateValue | numberValue, lookUp: lookUpTime},
	"aws:referer":         newHeaderKey("Referer"),
	"aws:useragent":       newHeaderKey("User-Agent"),

	"s3:prefix":    newListingKey("prefix", stringValue),
	"s3:delimiter": newListingKey("delimiter", stringValue),
	"s3:max-keys":  newListingKey("max-keys", stringValue|numberValue),

	"s3:x-amz-acl":                    newArgumentKey("X-Amz-Acl", strings.ToLower),
	"s3:x-amz-server-side-encryption": newArgumentKey("X-Amz-Server-Side-Encryption", strings.ToUpper),
	"s3:x-amz-storage-class":          newStorageClassKey(),
}

func lookUpTime(q *query) (string, bool) { return strconv.FormatInt(q.Request.Time.Unix(), 10), true }

func joinValues(values []string) (text string, isPresent bool) {
	return strings.Join(values, ","), len(values) > 0
}

func newHeaderKey(name string) *contextKey {
	return &contextKey{types: stringValue, lookUp: func(q *query) (string, bool) { return joinValues(q.Request.Header[name]) }}
}

// newArgumentKey treats an empty value as absent, because it has no effect. convertCase gives a value the letter case
// of AWS, so that a Deny also covers any other spelling that an operation accepts.
func newArgumentKey(name string, convertCase func(string) string) *contextKey {
	return &contextKey{types: stringValue, isArgument: true, lookUp: func(q *query) (string, bool) {
		text, _ := joinValues(q.Request.Arguments[name])
		return convertCase(text), text != ""
	}}
}

func newStorageClassKey() *contextKey {
	key := newArgumentKey("X-Amz-Storage-Class", strings.ToUpper)
	key.resolveAlias = func(name string) string {
		if class, isKnown := object.ParseStorageClass(name); isKnown {
			return class.String()
		}
		return name
	}
	return key
}

// newListingKey ignores the parameter in any other request, where it has no effect.
func newListingKey(name string, types valueType) *contextKey {
	return &contextKey{types: types, lookUp: func(q *query) (string, bool) {
		if !q.action.IsListing() {
			return "", false
		}
		return q.Request.LookUpParameter(name)
	}}
}
