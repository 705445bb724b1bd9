package admin

import (
	"context"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

const (
	probeTimeout = 15 * time.Second
	// maxRemoteBytes bounds a remote's record, which every node has in memory.
	maxRemoteBytes = 64 << 10
)

// AddRemote defines or changes a remote, once its endpoint has accepted the key.
func (s *Server) AddRemote(ctx context.Context, request *adminapi.Remote) (*adminapi.Remote, error) {
	endpoint, err := remote.ParseEndpoint(request.Endpoint)
	switch {
	case err != nil:
		return nil, newBadRequest("%v", err)
	case !webhookNamePattern.MatchString(request.Name):
		return nil, newBadRequest("the name is %.200q, expected 1 to 63 letters, digits, dots, hyphens and underscores", request.Name)
	case request.AccessKey == "" || request.SecretKey == "":
		return nil, newBadRequest("set KAVREL_REMOTE_ACCESS_KEY and KAVREL_REMOTE_SECRET_KEY to a key of the remote")
	case strings.ContainsAny(request.AccessKey+request.Region, "/, \t\r\n"):
		return nil, newBadRequest("the access key and the region cannot have a slash, a comma or white space")
	case len(request.Endpoint+request.AccessKey+request.SecretKey+request.Region+request.CACertificates) > maxRemoteBytes:
		return nil, newBadRequest("the remote's settings have more than %d bytes; put only its own CA into the CA file", maxRemoteBytes)
	}
	record := &cluster.Remote{
		Name: request.Name, Endpoint: endpoint.String(), Region: request.Region,
		AccessKeyID: request.AccessKey, Secret: request.SecretKey, CACertificates: request.CACertificates,
	}
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if record.IsKavrel, err = remote.Probe(probeContext, record, s.config.Dial); err != nil {
		return nil, newBadRequest("%s cannot be a remote: %v", record.Endpoint, err)
	}
	if err := s.config.Control.PutRemote(ctx, record, !request.IsReplacement); err != nil {
		return nil, err
	}
	return new(describeRemote(record)), nil
}

// ListRemotes returns the remotes in name order, without their secrets.
func (s *Server) ListRemotes(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.Remote, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return new(describeRecords(m.Remotes, describeRemote)), nil
}

// RemoveRemote deletes a remote to which no bucket is replicated.
func (s *Server) RemoveRemote(ctx context.Context, request *adminapi.Remote) (*adminapi.Empty, error) {
	return &adminapi.Empty{}, s.config.Control.RemoveRemote(ctx, request.Name)
}

func describeRemote(record *cluster.Remote) adminapi.Remote {
	described := adminapi.Remote{Name: record.Name, Endpoint: record.Endpoint, Region: record.Region, AccessKey: record.AccessKeyID, Kind: "s3"}
	if record.IsKavrel {
		described.Kind = "kavrel"
	}
	return described
}
