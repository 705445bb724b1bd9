package history

import (
	"slices"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// versionName identifies a version or a delete marker.
type versionName struct{ key, versionID string }

// change is a committed mutation of one key. Only a PUT has an ETag.
type change struct {
	kind            Kind
	versionID, etag string
}

func (o *Operation) mayHaveCommitted() bool {
	return o.isMutation() && (o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown)
}

// findRemovals returns the removals that may have committed. A version has at most one.
func (h History) findRemovals() map[versionName]*Operation {
	removals := map[versionName]*Operation{}
	for index := range h {
		if operation := &h[index]; operation.Kind == KindRemove && operation.mayHaveCommitted() {
			removals[versionName{operation.Key, operation.VersionID}] = operation
		}
	}
	return removals
}

// checkVersions requires one version for each acknowledged PUT or DELETE, at most one for each with an unknown outcome,
// no other, and an order that agrees with real time. It returns the committed changes of each key, oldest first.
func (r *Record) checkVersions(failures *violations) map[string][]change {
	acknowledged := map[versionName]*Operation{}
	// The ETag of a DELETE is empty, so any delete marker of its key matches it.
	type content struct{ key, etag string }
	unknown := map[content][]*Operation{}
	for index := range r.History {
		switch operation := &r.History[index]; {
		case !operation.mayHaveCommitted() || operation.Kind == KindRemove:
		case operation.Outcome == OutcomeUnknown:
			written := content{operation.Key, operation.ETag}
			unknown[written] = append(unknown[written], operation)
		case acknowledged[versionName{operation.Key, operation.VersionID}] != nil:
			failures.add("version %q was acknowledged twice, last by %s", operation.VersionID, describeOperation(operation))
		default:
			acknowledged[versionName{operation.Key, operation.VersionID}] = operation
		}
	}

	removals, changesByKey, latestCalls := r.History.findRemovals(), map[string][]change{}, map[string]int64{}
	for _, version := range slices.Backward(r.Versions) {
		name, written := versionName{version.Key, version.VersionID}, content{version.Key, version.ETag}
		operation := acknowledged[name]
		if delete(acknowledged, name); operation == nil && len(unknown[written]) > 0 {
			earliest := slices.MinFunc(unknown[written], func(first, second *Operation) int { return int(first.Call - second.Call) })
			operation, unknown[written] = earliest, slices.DeleteFunc(unknown[written], func(other *Operation) bool { return other == earliest })
		}
		if operation == nil || operation.ETag != version.ETag {
			failures.add("%+v matches no request, or its request took effect twice", version)
			continue
		}
		if operation.Outcome == OutcomeOK && operation.Return < latestCalls[version.Key] {
			failures.add("%+v is listed as newer than a version whose request began after %s", version, describeOperation(operation))
		}
		if removal := removals[name]; removal != nil && removal.Outcome == OutcomeOK {
			failures.add("%+v exists after %s", version, describeOperation(removal))
		}
		isCoded, isRequested := version.StorageClass == s3client.CodedStorageClass, operation.StorageClass == s3client.CodedStorageClass
		if isTransitioned := isCoded && r.MaxStandardSize > 0 && version.Size > r.MaxStandardSize; isCoded != isRequested && !isTransitioned {
			failures.add("%+v has another storage class than its PUT, which named %q", version, operation.StorageClass)
		}
		latestCalls[version.Key] = max(latestCalls[version.Key], operation.Call)
		changesByKey[version.Key] = append(changesByKey[version.Key], change{operation.Kind, version.VersionID, version.ETag})
	}

	for name, operation := range acknowledged {
		if removals[name] == nil {
			failures.add("version %q is lost: %s", name.versionID, describeOperation(operation))
			continue
		}
		changesByKey[name.key] = []change{{KindPut, name.versionID, operation.ETag}, {KindRemove, name.versionID, ""}}
	}
	return changesByKey
}
