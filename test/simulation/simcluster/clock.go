package simcluster

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// errClockStepped replaces a refusal that may be RequestTimeTooSkewed, which an SDK retries.
var errClockStepped = errors.New("the server's clock was set during the request")

// SetClockOffset steps the machine's wall clock to offset from the true time. The offset outlasts restarts.
func (m *Machine) SetClockOffset(offset time.Duration) {
	m.cluster.Logf("set the clock offset of %s to %v", m, offset)
	m.clockOffset.Store(&offset)
}

// ReadClock returns the time of the machine's wall clock.
func (m *Machine) ReadClock() time.Time {
	if offset := m.clockOffset.Load(); offset != nil {
		return time.Now().Add(*offset)
	}
	return time.Now()
}

// ReadS3Clock returns the time by which the machine checks S3 signatures, unless a majority's clocks have just been set.
func (m *Machine) ReadS3Clock() time.Time {
	var readings []time.Time
	for _, machine := range m.cluster.ListMachines() {
		readings = append(readings, machine.ReadClock())
	}
	slices.SortFunc(readings, time.Time.Compare)
	return readings[len(readings)/2]
}

// skewCorrector signs each signed request again with its server's clock, as an SDK does once it has measured the skew.
type skewCorrector struct {
	*clientTransport
	cluster *Cluster
}

func (s skewCorrector) RoundTrip(request *http.Request) (*http.Response, error) {
	address := request.URL.Host
	if target, isRedirected := s.cluster.redirects.Load(address); isRedirected {
		address = target.(string)
	}
	machines := s.cluster.ListMachines()
	server := machines[slices.IndexFunc(machines, func(m *Machine) bool { return address == m.GetS3Address() || address == m.GetAdminAddress() })]
	offset := server.clockOffset.Load()
	if offset != nil && request.Header.Get("Authorization") != "" {
		signer := sigv4.Signer{AccessKeyID: AccessKey, Secret: SecretKey}
		now := server.ReadClock()
		if address == server.GetS3Address() {
			now = server.ReadS3Clock()
		}
		if err := signer.Sign(request, request.Header.Get(sigv4.PayloadHashHeader), now); err != nil {
			return nil, err
		}
	}
	response, err := s.clientTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusForbidden && server.clockOffset.Load() != offset {
		return nil, errors.Join(errClockStepped, response.Body.Close())
	}
	return response, err
}
