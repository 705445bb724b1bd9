package s3api

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// etagListElement matches "*" and a quoted entity tag of the characters that stores use, since an imported object keeps its ETag.
// That excludes an escaped "*" or ETag. An MD5 needs no quotes.
var etagListElement = regexp.MustCompile(`^[ \t]*(\*|(W/)?("[\w+/=.:-]+"|[0-9a-fA-F]{32}(-[0-9]+)?))[ \t]*$`)

// checkETagList refuses a non-empty If-None-Match of a write that could never match, and so would let every write through.
func checkETagList(name, value string) error {
	for element := range strings.SplitSeq(value, ",") {
		if value != "" && !etagListElement.MatchString(element) {
			return object.ErrInvalidArgument.WithMessage("Value %.200q of %s is neither * nor a list of ETags.", value, name)
		}
	}
	return nil
}

// readConditions are the preconditions of a read. An empty value is no condition.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

// parseReadConditions takes a namePrefix of "" or "X-Amz-Copy-Source-".
func parseReadConditions(header http.Header, namePrefix string) readConditions {
	getValue := func(name string) string { return strings.Join(header[namePrefix+name], ",") }
	return readConditions{getValue("If-Match"), getValue("If-None-Match"), getValue("If-Modified-Since"), getValue("If-Unmodified-Since")}
}

// evaluate returns 200, 304 or 412 by the precedence of RFC 9110. It ignores invalid dates.
func (c *readConditions) evaluate(version *object.Version) int {
	if c.ifMatch != "" {
		if !object.MatchETag(c.ifMatch, version.ETag) {
			return http.StatusPreconditionFailed
		}
	} else if difference, isValid := compareModifiedTime(version, c.ifUnmodifiedSince); isValid && difference > 0 {
		return http.StatusPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		if object.MatchETag(c.ifNoneMatch, version.ETag) {
			return http.StatusNotModified
		}
	} else if difference, isValid := compareModifiedTime(version, c.ifModifiedSince); isValid && difference <= 0 {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// compareModifiedTime returns the whole seconds from the HTTP date to the modification of version. Unless the date identifies
// it, a version that is dated at the start of its upload counts as modified when it became visible.
func compareModifiedTime(version *object.Version, date string) (difference int64, isValid bool) {
	if date == "" {
		return 0, false
	}
	parsed, err := sigv4.ParseHTTPDate(date)
	if version.IsIdentifiedByDate(parsed.Unix()) {
		return 0, err == nil
	}
	return version.GetCommitUnixMilli()/1000 - parsed.Unix(), err == nil
}

// matchIfRange reports whether the If-Range value, a strong ETag or a date, names version.
func matchIfRange(value string, version *object.Version) bool {
	date, err := sigv4.ParseHTTPDate(value)
	return err == nil && version.IsIdentifiedByDate(date.Unix()) || value == quoteETag(version.ETag)
}

// ParseRange returns nil unless text is one valid byte range. HTTP then requires the whole object.
func ParseRange(text string) *object.Range {
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(specification, "-")
	if !hasUnit || !hasHyphen {
		return nil
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		return &object.Range{IsSuffix: true, SuffixLength: last}
	case hasFirst && lastText == "":
		return &object.Range{First: first, Last: -1}
	case hasFirst && hasLast && first <= last:
		return &object.Range{First: first, Last: last}
	}
	return nil
}

// parseOffset parses decimal digits and saturates on overflow.
func parseOffset(text string) (offset int64, isValid bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	// The only possible error is ErrRange, with which ParseInt returns the largest value.
	offset, _ = strconv.ParseInt(text, 10, 64)
	return offset, true
}
