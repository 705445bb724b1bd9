package policy

// Action is what a request does to a resource. No statement allows the zero value.
type Action uint8

// The actions of AWS.
const (
	ListAllMyBuckets Action = iota + 1

	CreateBucket
	DeleteBucket
	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	GetBucketLocation
	GetBucketVersioning
	PutBucketVersioning
	GetBucketObjectLockConfiguration
	PutBucketObjectLockConfiguration
	GetBucketACL
	PutBucketACL
	GetBucketCORS
	PutBucketCORS
	GetLifecycleConfiguration
	PutLifecycleConfiguration
	GetBucketPolicy
	PutBucketPolicy
	DeleteBucketPolicy
	GetBucketTagging
	PutBucketTagging
	GetBucketPolicyStatus
	GetBucketPublicAccessBlock
	PutBucketPublicAccessBlock
	GetBucketOwnershipControls
	PutBucketOwnershipControls
	GetEncryptionConfiguration
	PutEncryptionConfiguration
	GetBucketNotification
	PutBucketNotification
	GetReplicationConfiguration
	PutReplicationConfiguration

	GetObject
	GetObjectVersion
	GetObjectAttributes
	GetObjectVersionAttributes
	GetObjectACL
	GetObjectVersionACL
	PutObjectACL
	PutObjectVersionACL
	GetObjectTagging
	GetObjectVersionTagging
	PutObjectTagging
	PutObjectVersionTagging
	DeleteObjectTagging
	DeleteObjectVersionTagging
	GetObjectRetention
	PutObjectRetention
	BypassGovernanceRetention
	GetObjectLegalHold
	PutObjectLegalHold
	PutObject
	DeleteObject
	DeleteObjectVersion
	ListMultipartUploadParts
	AbortMultipartUpload

	// Each of the following is a case of an action of AWS, and has its name. Only the flags of an access key tell them apart.

	// HeadBucket learns that a bucket exists.
	HeadBucket
	// ConfirmBucket is CreateBucket of a bucket that exists.
	ConfirmBucket
	// DeleteObjects admits a request whose keys are then authorized one by one.
	DeleteObjects
	// OverwriteObject replaces a version that versioning does not keep.
	OverwriteObject
	// ChangeForeignUpload adds a part to the multipart upload of another access key, or completes it.
	ChangeForeignUpload
	// AbortForeignUpload aborts the multipart upload of another access key.
	AbortForeignUpload
	// PublishObject gives a version the ACL public-read.
	PublishObject
	// PutExpiringTags gives an existing version tags that a lifecycle rule selects.
	PutExpiringTags
	// EndLegalHold sets a legal hold to OFF.
	EndLegalHold

	// ReplicateObject is every call of a source to its replica.
	ReplicateObject

	actionCount
)

// resourceKind says what an action applies to.
type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	// listingResource is a bucket, with the prefix of the listing as Resource.Key.
	listingResource
	objectResource
	// batchResource is a set of objects that the request has yet to name.
	batchResource
)

// right is the set of actions that one flag of an access key, or its scope, grants or withholds.
type right uint8

const (
	useKey right = iota + 1
	findBucket
	readSettings
	createBucket
	configureBucket
	readObjects
	writeObjects
	destroyObjects
	deleteBatch
	publishObjects
	bypassLocks
	replicate
)

type actionDescriptor struct {
	// name is that of AWS, without "s3:".
	name     string
	resource resourceKind
	right    right
	// versionAction, unless zero, replaces the action in a request that names a version.
	versionAction Action
}

var actions = [actionCount]actionDescriptor{
	ListAllMyBuckets: {"ListAllMyBuckets", serviceResource, useKey, 0},

	CreateBucket:                     {"CreateBucket", bucketResource, createBucket, 0},
	DeleteBucket:                     {"DeleteBucket", bucketResource, configureBucket, 0},
	ListBucket:                       {"ListBucket", listingResource, readObjects, 0},
	ListBucketVersions:               {"ListBucketVersions", listingResource, readObjects, 0},
	ListBucketMultipartUploads:       {"ListBucketMultipartUploads", listingResource, readObjects, 0},
	GetBucketLocation:                {"GetBucketLocation", bucketResource, findBucket, 0},
	GetBucketVersioning:              {"GetBucketVersioning", bucketResource, findBucket, 0},
	PutBucketVersioning:              {"PutBucketVersioning", bucketResource, configureBucket, 0},
	GetBucketObjectLockConfiguration: {"GetBucketObjectLockConfiguration", bucketResource, findBucket, 0},
	PutBucketObjectLockConfiguration: {"PutBucketObjectLockConfiguration", bucketResource, configureBucket, 0},
	GetBucketACL:                     {"GetBucketAcl", bucketResource, readSettings, 0},
	PutBucketACL:                     {"PutBucketAcl", bucketResource, configureBucket, 0},
	GetBucketCORS:                    {"GetBucketCORS", bucketResource, readSettings, 0},
	PutBucketCORS:                    {"PutBucketCORS", bucketResource, configureBucket, 0},
	GetLifecycleConfiguration:        {"GetLifecycleConfiguration", bucketResource, readSettings, 0},
	PutLifecycleConfiguration:        {"PutLifecycleConfiguration", bucketResource, configureBucket, 0},
	GetBucketPolicy:                  {"GetBucketPolicy", bucketResource, readSettings, 0},
	PutBucketPolicy:                  {"PutBucketPolicy", bucketResource, configureBucket, 0},
	DeleteBucketPolicy:               {"DeleteBucketPolicy", bucketResource, configureBucket, 0},
	GetBucketTagging:                 {"GetBucketTagging", bucketResource, readSettings, 0},
	PutBucketTagging:                 {"PutBucketTagging", bucketResource, configureBucket, 0},
	GetBucketPolicyStatus:            {"GetBucketPolicyStatus", bucketResource, readSettings, 0},
	GetBucketPublicAccessBlock:       {"GetBucketPublicAccessBlock", bucketResource, readSettings, 0},
	PutBucketPublicAccessBlock:       {"PutBucketPublicAccessBlock", bucketResource, configureBucket, 0},
	GetBucketOwnershipControls:       {"GetBucketOwnershipControls", bucketResource, readSettings, 0},
	PutBucketOwnershipControls:       {"PutBucketOwnershipControls", bucketResource, configureBucket, 0},
	GetEncryptionConfiguration:       {"GetEncryptionConfiguration", bucketResource, readSettings, 0},
	PutEncryptionConfiguration:       {"PutEncryptionConfiguration", bucketResource, configureBucket, 0},
	GetBucketNotification:            {"GetBucketNotification", bucketResource, readSettings, 0},
	PutBucketNotification:            {"PutBucketNotification", bucketResource, configureBucket, 0},
	GetReplicationConfiguration:      {"GetReplicationConfiguration", bucketResource, readSettings, 0},
	PutReplicationConfiguration:      {"PutReplicationConfiguration", bucketResource, configureBucket, 0},

	GetObject:                  {"GetObject", objectResource, readObjects, GetObjectVersion},
	GetObjectVersion:           {"GetObjectVersion", objectResource, readObjects, 0},
	GetObjectAttributes:        {"GetObjectAttributes", objectResource, readObjects, GetObjectVersionAttributes},
	GetObjectVersionAttributes: {"GetObjectVersionAttributes", objectResource, readObjects, 0},
	GetObjectACL:               {"GetObjectAcl", objectResource, readObjects, GetObjectVersionACL},
	GetObjectVersionACL:        {"GetObjectVersionAcl", objectResource, readObjects, 0},
	PutObjectACL:               {"PutObjectAcl", objectResource, writeObjects, PutObjectVersionACL},
	PutObjectVersionACL:        {"PutObjectVersionAcl", objectResource, writeObjects, 0},
	GetObjectTagging:           {"GetObjectTagging", objectResource, readObjects, GetObjectVersionTagging},
	GetObjectVersionTagging:    {"GetObjectVersionTagging", objectResource, readObjects, 0},
	PutObjectTagging:           {"PutObjectTagging", objectResource, writeObjects, PutObjectVersionTagging},
	PutObjectVersionTagging:    {"PutObjectVersionTagging", objectResource, writeObjects, 0},
	DeleteObjectTagging:        {"DeleteObjectTagging", objectResource, writeObjects, DeleteObjectVersionTagging},
	DeleteObjectVersionTagging: {"DeleteObjectVersionTagging", objectResource, writeObjects, 0},
	GetObjectRetention:         {"GetObjectRetention", objectResource, readObjects, 0},
	PutObjectRetention:         {"PutObjectRetention", objectResource, writeObjects, 0},
	BypassGovernanceRetention:  {"BypassGovernanceRetention", objectResource, bypassLocks, 0},
	GetObjectLegalHold:         {"GetObjectLegalHold", objectResource, readObjects, 0},
	PutObjectLegalHold:         {"PutObjectLegalHold", objectResource, writeObjects, 0},
	PutObject:                  {"PutObject", objectResource, writeObjects, 0},
	DeleteObject:               {"DeleteObject", objectResource, destroyObjects, DeleteObjectVersion},
	DeleteObjectVersion:        {"DeleteObjectVersion", objectResource, destroyObjects, 0},
	ListMultipartUploadParts:   {"ListMultipartUploadParts", objectResource, readObjects, 0},
	AbortMultipartUpload:       {"AbortMultipartUpload", objectResource, writeObjects, 0},

	HeadBucket:          {"ListBucket", bucketResource, findBucket, 0},
	ConfirmBucket:       {"CreateBucket", bucketResource, findBucket, 0},
	DeleteObjects:       {"DeleteObject", batchResource, deleteBatch, 0},
	OverwriteObject:     {"PutObject", objectResource, destroyObjects, 0},
	ChangeForeignUpload: {"PutObject", objectResource, destroyObjects, 0},
	AbortForeignUpload:  {"AbortMultipartUpload", objectResource, destroyObjects, 0},
	PublishObject:       {"PutObjectAcl", objectResource, publishObjects, 0},
	PutExpiringTags:     {"PutObjectTagging", objectResource, destroyObjects, 0},
	EndLegalHold:        {"PutObjectLegalHold", objectResource, destroyObjects, 0},

	ReplicateObject: {"ReplicateObject", objectResource, replicate, 0},
}

// String returns the name that AWS has for the action.
func (a Action) String() string { return "s3:" + actions[a].name }

// SelectVersion returns the action of a request that names a version if hasVersionID is set, and otherwise a.
func (a Action) SelectVersion(hasVersionID bool) Action {
	if versionAction := actions[a].versionAction; hasVersionID && versionAction != 0 {
		return versionAction
	}
	return a
}

// IsListing reports whether Resource.Key is the prefix of a listing.
func (a Action) IsListing() bool { return actions[a].resource == listingResource }

func (a Action) isOnObjects() bool {
	return actions[a].resource == objectResource || actions[a].resource == batchResource
}

// ReadsObject reports whether the action reveals an object's data or attributes.
func (a Action) ReadsObject() bool { return a.isOnObjects() && actions[a].right == readObjects }

// ConfiguresBucket reports whether the action changes a bucket's settings or deletes the bucket.
func (a Action) ConfiguresBucket() bool { return actions[a].right == configureBucket }

// IsClientWrite reports whether a read-only bucket refuses the action. A replica has notifications of its own.
func (a Action) IsClientWrite() bool { return writeActions.contains(a) && a != PutBucketNotification }

// CanBePublic reports whether a cluster.Bucket or an object's ACL can allow the action without an access key.
func (a Action) CanBePublic() bool { return a == GetObject || listActions.contains(a) }

// actionSet has one bit for each Action.
type actionSet [(actionCount + 63) / 64]uint64

func newActionSet(members ...Action) (set actionSet) {
	for _, action := range members {
		set[action/64] |= 1 << (action % 64)
	}
	return set
}

// selectActions returns the actions for which isMember holds.
func selectActions(isMember func(Action) bool) actionSet {
	members := make([]Action, 0, actionCount)
	for action := Action(1); action < actionCount; action++ {
		if isMember(action) {
			members = append(members, action)
		}
	}
	return newActionSet(members...)
}

func (s actionSet) contains(action Action) bool { return s[action/64]&(1<<(action%64)) != 0 }
