package s3api

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// checkParameters refuses every query parameter that asks operation for something that it does not do,
// so an unknown subresource never runs the default operation.
func (r *request) checkParameters(operation *route) error {
	for index, parameter := range r.query {
		name := parameter.Name
		switch {
		case name == operation.selector || slices.Contains(operation.parameters, name) || isSigV2Parameter(name):
		case hasPrefixFold(name, amzPrefix):
			// checkHeadersSupported checks the headers that the x-amz-* parameters stand for.
		case operation.ignoresParameter(parameter):
			continue
		case !isRepeatedHeader(name):
			return errNotImplemented.WithMessage("Query parameter %q is not implemented for this request.", name)
		case !slices.Equal(r.http.Header.Values(name), []string{parameter.Value}):
			return object.ErrInvalidArgument.WithMessage("Query parameter %q needs a header with the same name and value.", name)
		}
		if !utf8.ValidString(parameter.Value) {
			return errInvalidURI
		}
		// A signature does not cover the order of parameters, so the choice between two values would be unsigned.
		if value, isRepeated := r.query[:index].Lookup(name); isRepeated && value != parameter.Value {
			return object.ErrInvalidArgument.WithMessage("Query parameter %q has more than one value.", name)
		}
	}
	return nil
}

// ignoresParameter reports whether a parameter that is not one of the operation's asks for nothing.
func (o *route) ignoresParameter(parameter sigv4.Parameter) bool {
	name := parameter.Name
	switch {
	case o.method == http.MethodOptions:
		return true
	case hasPrefixFold(name, "x-"):
		// S3 reserves these names for annotations, such as the SDKs' x-id. An extension is no annotation.
		return !hasPrefixFold(name, "x-kavrel-")
	case !o.isRead() || isSubresource(name) || o.resource.hasOtherSubresource(name):
		return false
	case slices.Contains(o.parameters, "delimiter") && isListingPosition(name):
		// The client of another kind of listing would get the first page for ever.
		return parameter.Value == ""
	}
	// Web pages add parameters to defeat caches or to track visits. A known name in another case is a typing error.
	return !slices.ContainsFunc(o.parameters, func(known string) bool { return strings.EqualFold(name, known) })
}

// hasOtherSubresource reports whether name selects an operation of S3 or MinIO on such a resource, although SigV2 does not sign it.
func (k resourceKind) hasOtherSubresource(name string) bool {
	switch name {
	case "annotation", "renameObject", "lambdaArn":
		return true
	case "abac", "intelligent-tiering", "list-type", "metadataAnnotationTable", "metadataConfiguration",
		"metadataInventoryTable", "metadataJournalTable", "metadataTable", "policyStatus",
		"session", "events", "replication-check", "replication-metrics", "replication-reset-status":
		return k != objectResource
	}
	return false
}

func isListingPosition(name string) bool {
	switch name {
	case "marker", "continuation-token", "start-after", "key-marker", "version-id-marker", "upload-id-marker":
		return true
	}
	return false
}

// isRepeatedHeader reports whether the JavaScript SDK v2 repeats the header name in the query of a presigned URL.
func isRepeatedHeader(name string) bool {
	switch name {
	case "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-MD5", "Content-Type":
		return true
	}
	return false
}

func hasPrefixFold(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}
