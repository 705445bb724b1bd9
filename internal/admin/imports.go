package admin

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/replication/importer"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

const (
	// importBatchSize is the number of versions that a node gets at once. A page has about one batch for each node.
	importBatchSize = 8 * importer.ParallelVersionCount
	listTimeout     = 10 * time.Minute
	// pipelineDuration is the time after which a call of ImportPage reports its progress instead of copying another listing.
	pipelineDuration = 10 * time.Second
)

var importMethod = peer.Method[importBatch, importer.Outcome]{Name: "admin.import", Class: transport.ClassMetadata}

type importBatch struct {
	Request  adminapi.BucketImport `cbor:"1,keyasint"`
	BucketID cluster.BucketID      `cbor:"2,keyasint,omitempty"`
	Entries  []remote.Entry        `cbor:"3,keyasint,omitempty"`
}

func (s *Server) openImportSource(m *cluster.Map, request *adminapi.BucketImport) (remote.Source, error) {
	record := m.Remotes[request.Remote]
	if record == nil {
		return nil, newError(http.StatusNotFound, "remote %.200q does not exist; see `kavrel remote add --help`", request.Remote)
	}
	source, err := remote.Open(record, request.RemoteBucket, m.ClusterID, nil, s.config.Dial)
	if err != nil {
		return nil, newBadRequest("%v", err)
	}
	return source, nil
}

// PrepareImport creates the bucket of an import if it is absent, and makes its next versions sort above the imported ones.
func (s *Server) PrepareImport(ctx context.Context, request *adminapi.BucketImport) (*adminapi.Empty, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	source, err := s.openImportSource(m, request)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	origin, err := source.Inspect(ctx)
	if err != nil {
		return nil, newBadRequest("bucket %.200q of remote %s cannot be imported: %v", request.RemoteBucket, request.Remote, err)
	}
	if m.Buckets[request.Bucket] == nil {
		if err := object.ValidateNewBucket(request.Bucket, origin.PrefixDepth); err != nil {
			return nil, err
		}
		template := cluster.Bucket{Name: request.Bucket, PrefixDepth: origin.PrefixDepth, Versioning: min(origin.Versioning, cluster.VersioningEnabled)}
		if _, err := s.config.Control.CreateBucket(ctx, nil, template); err != nil && !errors.Is(err, control.ErrBucketExists) {
			return nil, err
		}
	}
	term, reserved := min(origin.Term, cluster.MaxSourceTerm)+1, m.Buckets[request.Bucket]
	if reserved != nil && reserved.Replica == nil {
		if err := s.config.Feed.ReserveTerm(ctx, m, reserved, term); err != nil {
			return nil, newError(http.StatusConflict, "the replica of bucket %q must learn of the import first, so that a failover keeps the order of versions: %v", request.Bucket, err)
		}
	}
	return &adminapi.Empty{}, s.updateRole(ctx, request.Bucket, func(bucket *cluster.Bucket, _ string) error {
		switch mode := bucket.GetTargetVersioning(); {
		case bucket.Replica != nil:
			return object.ErrInvalidRequest.WithMessage("Bucket %q is read-only. Promote it first.", bucket.Name)
		case bucket.Replication != nil && (!feed.IsReplicatedBy(reserved, object.GetReplicationQueueID(bucket)) || reserved.Replica != nil):
			return newError(http.StatusConflict, "the replication of bucket %q has changed during the call; repeat the import", bucket.Name)
		case origin.Versioning != cluster.VersioningOff && mode != cluster.VersioningEnabled:
			return object.ErrInvalidRequest.WithMessage("The remote bucket has versioning. Enable it for bucket %q first.", bucket.Name)
		}
		bucket.ObjectLock.IsEnabled = bucket.ObjectLock.IsEnabled || origin.ObjectLock.IsEnabled
		bucket.HasPublicObjects = bucket.HasPublicObjects || origin.HasPublicObjects
		bucket.Term = max(bucket.Term, term)
		return nil
	})
}

// ImportPage lists the next keys of the remote bucket, and has all live nodes copy the versions that the bucket lacks.
// Each listing overlaps the copies of the previous one.
func (s *Server) ImportPage(ctx context.Context, request *adminapi.BucketImport) (*adminapi.ImportedPage, error) {
	m, bucket, err := s.findUpgradedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	source, err := s.openImportSource(m, request)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	nodes := []cluster.NodeID{s.config.Endpoint.Node()}
	for id, node := range m.Nodes {
		if id != nodes[0] && node.State == cluster.NodeActive && !node.IsDown {
			nodes = append(nodes, id)
		}
	}
	var listings sync.WaitGroup
	defer listings.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var next []remote.Entry
	var listErr error
	startListing := func(startAfter string) {
		listings.Go(func() {
			next, listErr = listImportPage(ctx, source, request.Prefix, startAfter, importBatchSize*len(nodes))
			if listErr == nil {
				listErr = (&importer.Importer{Gateway: s.config.Gateway, Bucket: bucket}).AlignSequences(ctx, request.Prefix, startAfter, next)
			}
		})
	}
	var total importer.Outcome
	var lastKey string
	startListing(request.StartAfter)
	for startTime := time.Now(); lastKey == "" || time.Since(startTime) < pipelineDuration; {
		if listings.Wait(); listErr != nil && lastKey == "" {
			return nil, listErr
		} else if listErr != nil || len(next) == 0 {
			// The next call repeats a failed listing.
			break
		}
		entries := next
		lastKey = entries[len(entries)-1].Key
		startListing(lastKey)
		if err := s.copyOnNodes(ctx, nodes, importBatch{*request, bucket.ID, entries}, &total); err != nil {
			return nil, err
		}
	}
	return &adminapi.ImportedPage{ImportCounts: adminapi.ImportCounts(total), LastKey: lastKey}, nil
}

func listImportPage(ctx context.Context, source remote.Source, prefix, startAfter string, count int) ([]remote.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	entries, err := source.ListPage(ctx, prefix, startAfter, count)
	if errors.Is(err, destination.ErrAccessDenied) || errors.Is(err, destination.ErrNoSuchBucket) {
		return nil, newBadRequest("list the remote bucket: %v", err)
	} else if err != nil {
		return nil, newError(http.StatusServiceUnavailable, "list the remote bucket: %v", err)
	}
	return entries, nil
}

// copyOnNodes divides page among nodes, of which this node is the first, and adds their outcomes to total.
func (s *Server) copyOnNodes(ctx context.Context, nodes []cluster.NodeID, page importBatch, total *importer.Outcome) error {
	// Neighboring keys have similar sizes, so each node gets every nth version.
	batches := make([][]remote.Entry, max(len(nodes), len(page.Entries)/importBatchSize))
	for index, entry := range page.Entries {
		batches[index%len(batches)] = append(batches[index%len(batches)], entry)
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(len(nodes))
	for index := range batches {
		group.Go(func() error {
			batch := &importBatch{page.Request, page.BucketID, batches[index]}
			outcome, err := importMethod.Call(ctx, s.config.Endpoint, nodes[index%len(nodes)], batch)
			if err != nil && ctx.Err() == nil {
				outcome, err = s.handleImport(ctx, nodes[0], batch)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				total.Add(outcome)
			}
			return err
		})
	}
	return group.Wait()
}

func (s *Server) handleImport(ctx context.Context, _ cluster.NodeID, batch *importBatch) (*importer.Outcome, error) {
	m, bucket, err := s.findUpgradedBucket(ctx, batch.Request.Bucket)
	if err != nil {
		return nil, err
	} else if bucket.ID != batch.BucketID {
		return nil, object.ErrNoSuchBucket
	}
	source, err := s.openImportSource(m, &batch.Request)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	copier := &importer.Importer{Source: source, Gateway: s.config.Gateway, Bucket: bucket, UpdatesState: batch.Request.UpdatesState}
	if err := copier.Reauthorize(bucket); err != nil {
		return nil, err
	}
	return copier.Copy(ctx, batch.Entries)
}
