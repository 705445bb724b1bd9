package adminapi

const (
	// PathPrefix starts the path of every Operation. It is not a valid bucket name, so a request that was signed
	// for the S3 API is never a valid admin request.
	PathPrefix = "/_admin/v1/"
	// ProfilePathPrefix starts the paths of net/http/pprof, which need a signature too.
	ProfilePathPrefix = "/debug/pprof/"
	// NonceParameter is the query parameter in which a change returns Error.Nonce.
	NonceParameter = "nonce"
)

// The operations. The admin.Server method of the same name documents each.
var (
	GetStatus       = Operation[Empty, Status]{PathPrefix + "status"}
	WaitHealed      = Operation[WaitRequest, WaitResult]{PathPrefix + "wait-healed"}
	InitCluster     = Operation[InitRequest, Summary]{PathPrefix + "cluster/init"}
	Export          = Operation[Empty, Backup]{PathPrefix + "cluster/export"}
	ExportDiscarded = Operation[Empty, Backup]{PathPrefix + "cluster/export-discarded"}
	Import          = Operation[ImportRequest, ImportResult]{PathPrefix + "cluster/import"}
	Recover         = Operation[RecoverRequest, RecoveryPlan]{PathPrefix + "cluster/recover"}

	ResumeOrphanDeletion = Operation[ShardsRequest, Empty]{PathPrefix + "cluster/resume-orphan-deletion"}

	ListWaitingNodes  = Operation[Empty, WaitingNodes]{PathPrefix + "cluster/waiting-nodes"}
	CreateConsoleLink = Operation[Empty, ConsoleLink]{PathPrefix + "console/link"}

	StartVerify    = Operation[VerifyRequest, Verification]{PathPrefix + "verify/start"}
	ContinueVerify = Operation[Verification, Verification]{PathPrefix + "verify/continue"}

	PreviewDrain     = Operation[NodeRequest, DrainPreview]{PathPrefix + "node/drain-preview"}
	SetDraining      = Operation[NodeFlagRequest, Empty]{PathPrefix + "node/drain"}
	GetDrainProgress = Operation[NodeRequest, DrainProgress]{PathPrefix + "node/drain-progress"}
	SetMaintenance   = Operation[NodeFlagRequest, Empty]{PathPrefix + "node/maintenance"}
	RemoveNode       = Operation[RemoveRequest, Empty]{PathPrefix + "node/remove"}
	CheckStop        = Operation[StopRequest, StopResult]{PathPrefix + "node/ok-to-stop"}
	SkipNode         = Operation[NodeRequest, SkipResult]{PathPrefix + "node/skip"}
	DrainDisk        = Operation[DiskRequest, Empty]{PathPrefix + "disk/drain"}

	LocateObject = Operation[LocateRequest, Location]{PathPrefix + "object/locate"}
	ListDamage   = Operation[DamageRequest, DamageList]{PathPrefix + "object/damaged"}
	WriteOff     = Operation[WriteOffRequest, WriteOffResult]{PathPrefix + "object/write-off"}

	ListUnprovenLogs   = Operation[Empty, []UnprovenLog]{PathPrefix + "unproven/logs"}
	ListUnprovenWrites = Operation[UnprovenRequest, UnprovenWrites]{PathPrefix + "unproven/writes"}
	DiscardUnprovenLog = Operation[UnprovenLog, Empty]{PathPrefix + "unproven/discard"}

	ListOrphanedBuckets = Operation[Empty, []OrphanedBucket]{PathPrefix + "bucket/list-orphaned"}
	PurgeBucket         = Operation[PurgeRequest, PurgeResult]{PathPrefix + "bucket/purge-orphaned"}

	CreateBucket   = Operation[Bucket, Bucket]{PathPrefix + "bucket/create"}
	DeleteBucket   = Operation[DeleteBucketRequest, Empty]{PathPrefix + "bucket/delete"}
	ListBuckets    = Operation[Empty, []Bucket]{PathPrefix + "bucket/list"}
	CreateKey      = Operation[Key, Key]{PathPrefix + "key/create"}
	ListKeys       = Operation[Empty, []Key]{PathPrefix + "key/list"}
	RevokeKey      = Operation[RevokeRequest, RevokeResult]{PathPrefix + "key/revoke"}
	UpdateSettings = Operation[Settings, Settings]{PathPrefix + "config/set"}
	GetSettings    = Operation[Empty, Settings]{PathPrefix + "config/get"}
)
