package feedlag

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/proxy"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const minioAccessKey = "bench-root"

// minioSites are two MinIO servers with one drive each, on the cores of the two sites.
type minioSites struct {
	*run
	directory, secret string
	addresses         [2]string
}

// measureMinIO times MinIO's own replication during a closed-loop upload, and then an import from that second server.
// The cluster of the run is idle until the import.
func (r *run) measureMinIO(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.Testbed.HealTimeout)
	defer cancel()
	m := &minioSites{run: r, secret: rand.Text()}
	if m.directory, err = os.MkdirTemp(r.config.Testbed.ParentDirectory, "kavrel-bench-minio-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(m.directory)) }()
	for siteIndex := range m.addresses {
		stop, err := m.startServer(ctx, siteIndex)
		if err != nil {
			return err
		}
		defer stop()
	}
	link, err := proxy.StartLink(ctx, m.addresses[1:], r.config.RoundTrip)
	if err != nil {
		return err
	}
	defer link.Close()
	endpoint := link.GetEndpoint()
	if err := m.measureReplication(ctx, link); err != nil {
		return err
	}
	if _, err := adminapi.AddRemote.Call(ctx, r.source.AdminClients[0], &adminapi.Remote{Name: remoteName, Endpoint: endpoint, AccessKey: minioAccessKey, SecretKey: m.secret}); err != nil {
		return err
	}
	client, err := r.source.NewClient(r.source.ListEndpoints(), 0)
	if err == nil {
		err = r.timeImport(ctx, r.source)
	}
	if err != nil {
		return err
	}
	r.generator.SetClient(client)
	return r.generator.ReadBack(ctx, testbed.BatchWorkerCount).Check()
}

func (m *minioSites) formatURL(address string) string {
	return fmt.Sprintf("http://%s:%s@%s", minioAccessKey, m.secret, address)
}

// startServer returns once the server has a versioned bucket.
func (m *minioSites) startServer(ctx context.Context, siteIndex int) (stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	m.addresses[siteIndex] = listener.Addr().String()
	if err := listener.Close(); err != nil {
		return nil, err
	}
	arguments := slices.Concat(m.config.getSiteConfig(siteIndex).ServerLauncher,
		[]string{"minio", "server", "--quiet", "--address", m.addresses[siteIndex], filepath.Join(m.directory, strconv.Itoa(siteIndex))})
	server := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	server.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + m.directory, "MINIO_ROOT_USER=" + minioAccessKey, "MINIO_ROOT_PASSWORD=" + m.secret,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on", "MINIO_API_REPLICATION_PRIORITY=fast",
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	stop = func() { _, _ = server.Process.Kill(), server.Wait() }
	if _, err = m.runClient(ctx, siteIndex, "ready", "site"); err == nil {
		_, err = m.runClient(ctx, siteIndex, "mb", "--with-versioning", "site/"+testbed.BucketName)
	}
	if err != nil {
		stop()
	}
	return stop, err
}

// runClient runs mc, whose alias "site" is the server with siteIndex.
func (m *minioSites) runClient(ctx context.Context, siteIndex int, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "mc", arguments...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + m.directory, "MC_HOST_site=" + m.formatURL(m.addresses[siteIndex])}
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("mc %s: %w: %s", arguments[0], err, output)
	}
	return string(output), nil
}

func (m *minioSites) measureReplication(ctx context.Context, link *proxy.Link) error {
	bucket := "/" + testbed.BucketName
	if _, err := m.runClient(ctx, 0, "replicate", "add", "site"+bucket, "--remote-bucket", m.formatURL(strings.TrimPrefix(link.GetEndpoint(), "http://"))+bucket); err != nil {
		return err
	}
	client, err := s3client.New(s3client.Config{Endpoints: []string{"http://" + m.addresses[0]}, Bucket: testbed.BucketName, AccessKey: minioAccessKey, SecretKey: m.secret})
	if err != nil {
		return err
	}
	defer client.Close()
	m.generator.SetClient(client)
	startTime := time.Now()
	report := m.generator.Preload(ctx, m.config.ObjectCount, testbed.BatchWorkerCount)
	if err := report.Check(); err != nil {
		return err
	}
	m.addFigure("closed_loop_put_per_second", report.Totals[load.KindPut].PerSecond)
	for {
		pollTime := time.Now()
		text, err := m.runClient(ctx, 1, "admin", "prometheus", "metrics", "site", "api", "--api-version", "v3")
		if err != nil {
			return err
		}
		if putCount, err := countMinIOPuts(text); err != nil {
			return err
		} else if putCount >= float64(m.config.ObjectCount) {
			m.addFigure("replicated_per_second", float64(m.config.ObjectCount)/pollTime.Sub(startTime).Seconds())
			return nil
		}
		if err := s3client.Sleep(ctx, 2*pollInterval); err != nil {
			return err
		}
	}
}

func countMinIOPuts(text string) (float64, error) {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(text)), func(line string) bool { return !strings.Contains(line, `name="PutObject"`) })
	metrics, err := localcluster.ParseMetrics([]byte(strings.Join(lines, "")))
	return metrics.GetSum("minio_api_requests_total"), err
}
