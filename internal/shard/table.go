package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// tableDescriptor is what code that handles the rows of every table knows of one table.
type tableDescriptor struct {
	// description names the table for an operator.
	description string
	// hasNames means that each key starts with a name.
	hasNames bool
	// hasVersions means that each value is a versionRow. Only changeVersion writes such a table, except for tableHidden.
	hasVersions bool
	// isRecounted means that a salvage empties the table. It or the leader's maintenance then fills it again.
	isRecounted bool
	// hasSections means that the rows with the same first number in their keys are deleted together, by deletePrefix.
	// The digest has a subtotal for each such number. This is part of the format.
	hasSections bool
	// splitRule is never zero.
	splitRule splitRule
}

// tableDescriptors has one element for each table.
var tableDescriptors = map[table]tableDescriptor{
	tableRoute:       {description: "routes of buckets", splitRule: splitKeeps},
	tableDeletion:    {description: "dates of deleted versions", splitRule: splitKeeps},
	tableAttempt:     {description: "pending writes", splitRule: splitPurges},
	tableBucket:      {description: "bucket settings", splitRule: splitKeeps},
	tableChunk:       {description: "chunks", splitRule: splitFollowsOwner},
	tableCompletion:  {description: "completed uploads", splitRule: splitPurges, hasNames: true},
	tableExtent:      {description: "extents", splitRule: splitFollowsOwner},
	tableEvent:       {description: "undelivered events", splitRule: splitPurges, isRecounted: true},
	tableQueue:       {description: "event queues", splitRule: splitKeeps, isRecounted: true},
	tableGarbage:     {description: "garbage", splitRule: splitKeeps},
	tableHistory:     {description: "noncurrent versions", splitRule: splitPurges, hasNames: true, hasVersions: true},
	tableHidden:      {description: "hidden versions", splitRule: splitPurges, hasNames: true, hasVersions: true},
	tablePin:         {description: "pins", splitRule: splitFollowsOwner},
	tableManifest:    {description: "manifests", splitRule: splitFollowsOwner},
	tableNull:        {description: "null versions", splitRule: splitPurges, hasNames: true},
	tableObject:      {description: "objects", splitRule: splitPurges, hasNames: true, hasVersions: true},
	tablePart:        {description: "parts", splitRule: splitFollowsOwner},
	tableRequest:     {description: "request results", splitRule: splitKeeps, hasSections: true},
	tableState:       {description: "counters", splitRule: splitKeeps},
	tableIntent:      {description: "undecided writes", splitRule: splitKeeps},
	tableUpload:      {description: "uploads", splitRule: splitPurges, hasNames: true},
	tableCall:        {description: "call records", splitRule: splitKeeps, hasSections: true},
	tableStripe:      {description: "stripes", splitRule: splitFollowsOwner},
	tableCodedChunk:  {description: "coded chunks", splitRule: splitFollowsOwner},
	tableCodingQueue: {description: "versions that await coding", splitRule: splitFollowsOwner, hasNames: true, isRecounted: true},
	tableStripeUsage: {description: "stripe usage", splitRule: splitFollowsOwner, isRecounted: true},
	tablePrefixUsage: {description: "prefix usage", splitRule: splitRecounts, isRecounted: true},
	tableUsage:       {description: "bucket usage", splitRule: splitFollowsOwner, isRecounted: true},
}

// getSectionLength is the rowdigest.Layout of a shard.
func getSectionLength(key []byte) int {
	if len(key) > numberSize && tableDescriptors[table(key[0])].hasSections {
		return 1 + numberSize
	}
	return 0
}

// listTables returns, in key order, the tables whose descriptors satisfy isSelected.
func listTables(isSelected func(tableDescriptor) bool) []table {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(tableDescriptors)), func(t table) bool { return !isSelected(tableDescriptors[t]) })
}

func listVersionTables() []table {
	return listTables(func(descriptor tableDescriptor) bool { return descriptor.hasVersions })
}

// DescribeKey returns, for an operator, the position of key among the rows of shard. key need not be that of a row.
func DescribeKey(m *cluster.Map, shard cluster.GroupID, key []byte) string {
	if len(key) < tablePrefixSize {
		if string(key) <= string(metastore.SpaceState.MakeGroupKey(shard)) {
			return "the first row"
		}
		return "the last row"
	}
	t := table(key[tablePrefixSize-1])
	description := cmp.Or(tableDescriptors[t].description, fmt.Sprintf("table %q", t))
	if !tableDescriptors[t].hasNames || len(key) < tablePrefixSize+numberSize {
		return description
	}
	n, bucketName := parseName(key), "(deleted bucket)"
	for _, bucket := range m.Buckets {
		if bucket.ID == n.bucket {
			bucketName = bucket.Name
		}
	}
	return fmt.Sprintf("%s at %q", description, bucketName+"/"+n.key)
}
