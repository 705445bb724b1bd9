package shard

import (
	"bytes"
	"encoding/binary"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// table is the byte that follows the group prefix in the key of a row.
type table byte

// Tables, with the fields of their keys. A name is a bucket ID followed by an escaped object key.
// Each table has an element of tableDescriptors.
const (
	// tableRoute maps (bucket ID) to a cluster.Routing, from the first split on. It needs cluster.Version5.
	tableRoute table = 'R'
	// tableDeletion maps (slot) to a deletionRow. It needs cluster.Version4.
	tableDeletion table = 'T'
	// tableAttempt maps (attempt ID) to an attemptRow.
	tableAttempt table = 'a'
	// tableBucket maps (bucket ID) to a bucketRow.
	tableBucket table = 'b'
	// tableChunk maps (chunk ID) to a ChunkRow.
	tableChunk table = 'c'
	// tableCompletion maps (name, upload ID) to the object.Result of a completed upload.
	tableCompletion table = 'd'
	// tableExtent maps (attempt ID, end offset) to a chunk reference.
	tableExtent table = 'e'
	// tableEvent maps (bucket ID, target, position) to an object.FeedEvent. It needs cluster.Version5.
	tableEvent table = 'f'
	// tableGarbage maps (due epoch, sequence) to a garbageRow.
	tableGarbage table = 'g'
	// tableHistory maps (name, inverted sequence) to the versionRow of a delete marker or noncurrent version.
	tableHistory table = 'h'
	// tablePin maps (content ID) to the object.Pin of a version's content, until its collection starts.
	tablePin table = 'i'
	// tableQueue maps (bucket ID, target) to an object.FeedQueue, and (bucket ID, subscriptionsTarget) to the bucket's
	// subscriptions. It needs cluster.Version5.
	tableQueue table = 'k'
	// tableStripe maps (stripe ID) to an object.Stripe. It and the three other tables of erasure coding need
	// cluster.Version5.
	tableStripe table = 'j'
	// tableHidden maps (name, sequence) to the versionRow of a version that a replica's source has deleted. It needs
	// cluster.Version5.
	tableHidden table = 'l'
	// tableManifest maps (content ID, end offset, page index) to a page of a multipart version's parts.
	tableManifest table = 'm'
	// tableNull maps (name) to the sequence of the key's null version, while that is in tableHistory. If a null
	// version is deleted before older versions, the row locates it as a listing marker until the key has no version.
	tableNull table = 'n'
	// tableObject maps (name) to the versionRow of the current version, unless that is a delete marker.
	tableObject table = 'o'
	// tablePart maps (upload ID, part number) to a partRow.
	tablePart table = 'p'
	// tablePrefixUsage maps (first position, last position, bucket ID) to a countRow, and those and a top-level prefix
	// to an object.Usage. It needs cluster.Version5.
	tablePrefixUsage table = 'q'
	// tableRequest maps (epoch, request ID) to an object.Result. From cluster.Version5 on, it also maps (epoch, hash of a name)
	// to the time of its latest deletion or update.
	tableRequest table = 'r'
	// tableState has one row, the stateRow.
	tableState table = 's'
	// tableIntent maps (slot) to an OpenIntent.
	tableIntent table = 't'
	// tableUpload maps (name, upload ID) to an uploadRow.
	tableUpload table = 'u'
	// tableCall maps (generation, call ID, content digest) to a callRow.
	tableCall table = 'v'
	// tableUsage maps (bucket ID) to the Usage of a bucket that has a counted version.
	tableUsage table = 'w'
	// tableCodedChunk maps (chunk ID) to a codedChunkRow.
	tableCodedChunk table = 'x'
	// tableCodingQueue maps (name, sequence) to a queueRow.
	tableCodingQueue table = 'y'
	// tableStripeUsage maps (code ID) to a StripeUsage.
	tableStripeUsage table = 'z'
)

const (
	// tablePrefixSize is the length of the group prefix and the table byte.
	tablePrefixSize = metastore.GroupPrefixSize + 1
	numberSize      = 8

	// A zero byte in an object key is escaped, and the terminator sorts below every other continuation.
	// So rows sort by object key first, whatever fields follow it.
	escapedZero    = "\x00\xff"
	nameTerminator = "\x00\x01"
)

// name identifies an object key within a shard.
type name struct {
	bucket cluster.BucketID
	key    string
}

// makeKey returns the key in table t whose fields are numbers. Without numbers, it is the prefix of the table.
func (t table) makeKey(shard cluster.GroupID, numbers ...uint64) []byte {
	return appendNumbers(metastore.SpaceState.MakeGroupKey(shard, byte(t)), numbers...)
}

// makeNamePrefix returns the prefix of the rows of every object key that starts with n.key.
func (t table) makeNamePrefix(shard cluster.GroupID, n name) []byte {
	return append(t.makeKey(shard, uint64(n.bucket)), strings.ReplaceAll(n.key, "\x00", escapedZero)...)
}

// makeNameKey returns the key (n, suffix).
func (t table) makeNameKey(shard cluster.GroupID, n name, suffix ...byte) []byte {
	return append(append(t.makeNamePrefix(shard, n), nameTerminator...), suffix...)
}

func makeHistoryKey(shard cluster.GroupID, n name, sequence object.Sequence) []byte {
	return appendNumbers(tableHistory.makeNameKey(shard, n), ^uint64(sequence))
}

func makePartPrefix(shard cluster.GroupID, id object.UploadID) []byte {
	return append(tablePart.makeKey(shard), id[:]...)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// parseNumber returns the field with the given index from a key made by table.makeKey.
func parseNumber(key []byte, index int) uint64 {
	return binary.BigEndian.Uint64(key[tablePrefixSize+index*numberSize:])
}

func parseLastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-numberSize:]) }

// parseName returns the name in a key made by table.makeNameKey.
func parseName(key []byte) name {
	escaped, _, _ := bytes.Cut(key[tablePrefixSize+numberSize:], []byte(nameTerminator))
	return name{cluster.BucketID(parseNumber(key, 0)), strings.ReplaceAll(string(escaped), escapedZero, "\x00")}
}
