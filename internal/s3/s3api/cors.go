package s3api

import (
	"cmp"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	maxCORSRuleCount    = 100
	requestMethodHeader = "Access-Control-Request-Method"
)

// originPattern matches what can equal an Origin header, which is ASCII and has no path. Only a browser always sends a scheme.
var originPattern = regexp.MustCompile(`^((?i:file://)|([\w+.*-]+://)?[\w+.*:\[\]-]+)$`)

type corsConfiguration struct {
	Rules []corsRule `xml:"CORSRule"`
}

func (*corsConfiguration) listRootNames() []string { return []string{"CORSConfiguration"} }

type corsRule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  int      `xml:",omitempty"`
}

func (c *corsConfiguration) parse() (rules []cluster.CORSRule, err error) {
	if len(c.Rules) == 0 || len(c.Rules) > maxCORSRuleCount {
		return nil, errMalformedXML.WithMessage("The configuration has %d rules, expected 1 to %d.", len(c.Rules), maxCORSRuleCount)
	}
	for _, rule := range c.Rules {
		if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 || rule.MaxAgeSeconds < 0 {
			return nil, errMalformedXML.WithMessage("A rule needs AllowedOrigin, AllowedMethod and no negative MaxAgeSeconds.")
		}
		for _, method := range rule.AllowedMethods {
			if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
				return nil, object.ErrInvalidRequest.WithMessage("AllowedMethod %q is not supported.", method)
			}
		}
		for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders, rule.ExposeHeaders) {
			if strings.Count(pattern, "*") > 1 || checkHeaderText("a CORS rule", trimPattern(pattern)) != nil {
				return nil, object.ErrInvalidRequest.WithMessage("Value %q has more than one wildcard or a control character.", pattern)
			}
		}
		for _, origin := range rule.AllowedOrigins {
			if !originPattern.MatchString(trimPattern(origin)) {
				return nil, object.ErrInvalidRequest.WithMessage("AllowedOrigin %q is not one [SCHEME://]HOST[:PORT] without a path.", origin)
			}
		}
		// A list in ExposeHeader has its effect, because the response joins the names with commas.
		for _, name := range slices.Concat(rule.AllowedHeaders, splitList(rule.ExposeHeaders...)) {
			if name != "" && !httpguts.ValidHeaderFieldName(trimPattern(name)) {
				return nil, object.ErrInvalidRequest.WithMessage("Value %q is not one header name.", name)
			}
		}
		rules = append(rules, cluster.CORSRule{
			ID: rule.ID, AllowedOrigins: rule.AllowedOrigins, AllowedMethods: rule.AllowedMethods,
			AllowedHeaders: rule.AllowedHeaders, ExposeHeaders: rule.ExposeHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return rules, nil
}

func getBucketCORS(r *request) error {
	if len(r.bucket.CORSRules) == 0 {
		return errNoCORS
	}
	var document corsConfiguration
	for _, rule := range r.bucket.CORSRules {
		document.Rules = append(document.Rules, corsRule{
			rule.ID, rule.AllowedOrigins, rule.AllowedMethods, rule.AllowedHeaders, rule.ExposeHeaders, rule.MaxAgeSeconds,
		})
	}
	return r.writeXML("CORSConfiguration", document)
}

func putBucketCORS(r *request) error {
	var document corsConfiguration
	if err := r.readXML(maxConfigurationBytes, &document); err != nil {
		return err
	}
	rules, err := document.parse()
	if err != nil {
		return err
	}
	return r.setCORSRules(http.StatusOK, rules)
}

func deleteBucketCORS(r *request) error { return r.setCORSRules(http.StatusNoContent, nil) }

func (r *request) setCORSRules(status int, rules []cluster.CORSRule) error {
	return r.updateBucket(status, func(bucket *cluster.Bucket) error {
		bucket.CORSRules = rules
		return nil
	})
}

// trimPattern removes the spaces, and the final slash of an origin, that no request has.
func trimPattern(pattern string) string {
	if pattern = strings.TrimSpace(pattern); strings.HasSuffix(pattern, "://") {
		return pattern
	}
	return strings.TrimSuffix(pattern, "/")
}

// matchAnyPattern reports whether text matches one of patterns in any case. A pattern has at most one "*".
func matchAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(trimPattern(pattern)), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && (hasWildcard && strings.HasSuffix(rest, suffix) || rest == "" && !hasWildcard)
	})
}

// matchOrigin is matchAnyPattern for an origin, in which a browser omits the default port that a pattern may have.
func matchOrigin(patterns []string, origin string) bool {
	if matchAnyPattern(patterns, origin) {
		return true
	}
	parsed, err := url.Parse(origin)
	if err != nil || parsed.Port() != "" {
		return false
	}
	port, hasDefault := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return hasDefault && slices.ContainsFunc(patterns, func(pattern string) bool {
		return strings.HasSuffix(trimPattern(pattern), port) && matchAnyPattern([]string{pattern}, origin+port)
	})
}

// applyCORSRules sets the headers of the first rule that allows the request, and reports whether there is one.
func (r *request) applyCORSRules(rules []cluster.CORSRule) bool {
	// A cache must not serve a response without these headers to a cross-origin request either.
	r.setHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin := r.getHeader("Origin")
	if origin == "" {
		return false
	}
	method := cmp.Or(r.getHeader(requestMethodHeader), r.http.Method)
	headerNames := splitList(r.http.Header["Access-Control-Request-Headers"]...)
	for _, rule := range rules {
		if !slices.Contains(rule.AllowedMethods, method) || !matchOrigin(rule.AllowedOrigins, origin) ||
			slices.ContainsFunc(headerNames, func(name string) bool { return !matchAnyPattern(rule.AllowedHeaders, name) }) {
			continue
		}
		if slices.ContainsFunc(rule.AllowedOrigins, func(pattern string) bool { return trimPattern(pattern) == "*" }) {
			origin = "*"
		} else {
			r.setHeader("Access-Control-Allow-Credentials", "true")
		}
		exposedNames := rule.ExposeHeaders
		if !slices.ContainsFunc(exposedNames, func(name string) bool { return strings.EqualFold(name, "ETag") }) {
			// A multipart upload from a browser cannot complete without reading the ETags of its parts.
			exposedNames = append(slices.Clip(exposedNames), "ETag")
		}
		r.setHeader("Access-Control-Allow-Origin", origin)
		r.setHeader("Access-Control-Allow-Methods", method)
		r.setHeader("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
		r.setHeader("Access-Control-Expose-Headers", strings.Join(exposedNames, ", "))
		if rule.MaxAgeSeconds > 0 {
			r.setNumberHeader("Access-Control-Max-Age", int64(rule.MaxAgeSeconds))
		}
		return true
	}
	return false
}

// setCORSHeaders runs before authentication, so that a browser can read errors too.
func (r *request) setCORSHeaders() {
	if clusterMap := r.server.backend.GetMap(); clusterMap != nil {
		if bucket := clusterMap.Buckets[r.bucketName]; bucket != nil && len(bucket.CORSRules) > 0 {
			r.applyCORSRules(bucket.CORSRules)
		}
	}
}

func answerPreflight(r *request) error {
	if r.getHeader("Origin") == "" || r.getHeader(requestMethodHeader) == "" {
		return errBadRequest
	}
	if !r.applyCORSRules(r.bucket.CORSRules) {
		return errCORSForbidden
	}
	return r.writeStatus(http.StatusOK)
}
