package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestStorageClassIsStoredAndMapped(t *testing.T) {
	f := newFixture(t)
	for name, expected := range map[string]string{"": "", "REDUCED_REDUNDANCY": "", "STANDARD_IA": "STANDARD_IA", "DEEP_ARCHIVE": "STANDARD_IA"} {
		f.requireSuccess("PUT", "/photos/a", "data", storageClassHeader, name)
		require.Equal(t, expected, f.requireSuccess("HEAD", "/photos/a", "").header.Get(storageClassHeader), name)
	}
	f.requireCode("InvalidStorageClass", "PUT", "/photos/b", "data", storageClassHeader, "TAPE")
	f.requireCode("NoSuchKey", "GET", "/photos/b", "")
}

func TestCopyOntoItselfChangesStorageClass(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	for _, class := range []string{"STANDARD_IA", "STANDARD"} {
		f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "/photos/a", storageClassHeader, class)
		require.Contains(t, f.requireSuccess("GET", "/photos?list-type=2", "").body, "<StorageClass>"+class+"</StorageClass>")
		f.requireContents("a", "data")
	}
}

func TestTransitionsAreReturnedAsSent(t *testing.T) {
	f := newFixture(t)
	const actions = "<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition>" +
		"<Transition><Date>2040-01-01T00:00:00.000Z</Date><StorageClass>GLACIER</StorageClass></Transition>" +
		"<NoncurrentVersionTransition><NoncurrentDays>0</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions>" +
		"<StorageClass>STANDARD_IA</StorageClass></NoncurrentVersionTransition>"
	for minimum, expected := range map[string]string{"": variableTransitionMinimum, defaultTransitionMinimum: defaultTransitionMinimum} {
		var header []string
		if minimum != "" {
			header = []string{transitionMinimumHeader, minimum}
		}
		f.requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+actions+"</Rule></LifecycleConfiguration>", header...)
		response := f.requireSuccess("GET", "/photos?lifecycle", "")
		require.Contains(t, response.body, "</Status>"+actions+"</Rule>")
		require.Equal(t, expected, response.header.Get(transitionMinimumHeader))
	}
}

func TestCodedClassNeedsClusterVersion5(t *testing.T) {
	f := newFixture(t)
	f.setClusterVersion(cluster.Version3)
	f.requireSuccess("PUT", "/photos/a", "data")
	f.requireCode("NotImplemented", "PUT", "/photos/b", "data", storageClassHeader, "STANDARD_IA")
	f.requireCode("NotImplemented", "POST", "/photos/b?uploads", "", storageClassHeader, "STANDARD_IA")
	f.requireCode("NotImplemented", "PUT", "/photos/a", "", copySourceHeader, "/photos/a", storageClassHeader, "STANDARD_IA")
	f.requireCode("NotImplemented", "PUT", "/photos?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
		"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition></Rule></LifecycleConfiguration>")
}
