package policy

import (
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// Request is what conditions can test of a request.
type Request struct {
	// SourceIP is invalid if it is unknown.
	SourceIP netip.Addr
	IsTLS    bool
	Time     time.Time
	Header   http.Header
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
	lookUp     func(*query) (value string, isPresent bool)
}

// contextKeys has its names in lower case.
var contextKeys = map[string]*contextKey{
	"aws:username": {stringValue, true, func(q *query) (string, bool) { return q.Subject, q.Subject != "" }},
	"aws:userid": {stringValue, true, func(q *query) (string, bool) {
		if q.AccessKey == nil {
			return "anonymous", true
		}
		return q.AccessKey.ID, true
	}},
	"aws:sourceip": {addressValue, false, func(q *query) (string, bool) {
		return q.Request.SourceIP.Unmap().WithZone("").String(), q.Request.SourceIP.IsValid()
	}},
	"aws:securetransport": {booleanValue | stringValue, false, func(q *query) (string, bool) { return strconv.FormatBool(q.Request.IsTLS), true }},
	"aws:currenttime":     {dateValue, false, lookUpTime},
	"aws:epochtime":       {dateValue | numberValue, false, lookUpTime},
	"aws:referer":         newHeaderKey("Referer"),
	"aws:useragent":       newHeaderKey("User-Agent"),

	"s3:prefix":    newListingKey("prefix", stringValue),
	"s3:delimiter": newListingKey("delimiter", stringValue),
	"s3:max-keys":  newListingKey("max-keys", stringValue|numberValue),

	"s3:x-amz-acl":                    newHeaderKey("X-Amz-Acl"),
	"s3:x-amz-server-side-encryption": newHeaderKey("X-Amz-Server-Side-Encryption"),
	"s3:x-amz-storage-class":          newHeaderKey("X-Amz-Storage-Class"),
}

func lookUpTime(q *query) (string, bool) { return strconv.FormatInt(q.Request.Time.Unix(), 10), true }

func newHeaderKey(name string) *contextKey {
	return &contextKey{stringValue, false, func(q *query) (string, bool) {
		values := q.Request.Header[name]
		return strings.Join(values, ","), len(values) > 0
	}}
}

// newListingKey ignores the parameter in any other request, where it has no effect.
func newListingKey(name string, types valueType) *contextKey {
	return &contextKey{types, false, func(q *query) (string, bool) {
		if !q.action.IsListing() {
			return "", false
		}
		return q.Request.LookUpParameter(name)
	}}
}
