package admin

import (
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// selectDestinations removes from exported the webhooks and remotes that current lacks and restoredNames omits, and the
// notifications and replications that use them. It describes the missing destinations, and the uses by missing buckets.
func selectDestinations(exported, current *cluster.Map, restoredNames []string) ([]adminapi.ImportedDestination, error) {
	for _, name := range restoredNames {
		if exported.Webhooks[name] == nil && exported.Remotes[name] == nil {
			return nil, newBadRequest("the export has no webhook or remote %q; --dry-run lists those that can be restored", name)
		}
	}
	var destinations []adminapi.ImportedDestination
	buckets := selectMissing(exported.Buckets, current.Buckets)
	// addDestination reports whether the import omits destination. Otherwise the buckets for which isUser is true keep using it.
	addDestination := func(destination adminapi.ImportedDestination, isUser func(*cluster.Bucket) bool) (isSkipped bool) {
		for _, name := range slices.Sorted(maps.Keys(buckets)) {
			if isUser(buckets[name]) {
				destination.Buckets = append(destination.Buckets, name)
			}
		}
		destination.IsSkipped = !destination.IsPresent && !slices.Contains(restoredNames, destination.Name)
		if !destination.IsPresent || len(destination.Buckets) > 0 {
			destinations = append(destinations, destination)
		}
		return destination.IsSkipped
	}
	for _, name := range slices.Sorted(maps.Keys(exported.Webhooks)) {
		webhook, isPresent := getEffectiveRecord(exported.Webhooks[name], current.Webhooks[name])
		usesWebhook := func(bucket *cluster.Bucket) bool { return bucket.UsesWebhook(name) }
		if webhook != nil && addDestination(adminapi.ImportedDestination{Kind: "webhook", Name: name, Origin: describeWebhook(current, webhook).Origin, IsPresent: isPresent}, usesWebhook) {
			delete(exported.Webhooks, name)
			for _, bucket := range buckets {
				bucket.Notifications = slices.DeleteFunc(bucket.Notifications, func(rule cluster.NotificationRule) bool { return rule.Webhook == name })
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(exported.Remotes)) {
		usesRemote := func(bucket *cluster.Bucket) bool {
			return bucket.Replication != nil && bucket.Replication.Remote == name
		}
		remote, isPresent := getEffectiveRecord(exported.Remotes[name], current.Remotes[name])
		if remote != nil && addDestination(adminapi.ImportedDestination{Kind: "remote", Name: name, Origin: remote.Endpoint, IsPresent: isPresent}, usesRemote) {
			delete(exported.Remotes, name)
			for _, bucket := range buckets {
				if usesRemote(bucket) {
					bucket.Replication = nil
				}
			}
		}
	}
	return destinations, nil
}

// getEffectiveRecord returns current unless it is nil, because an import replaces no record.
func getEffectiveRecord[Record any](exported, current *Record) (record *Record, isPresent bool) {
	if current != nil {
		return current, true
	}
	return exported, false
}
