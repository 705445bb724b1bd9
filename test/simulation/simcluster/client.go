package simcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// The root key of every simulated cluster.
const (
	AccessKey = "SIMULATION"
	SecretKey = "simulation-secret-key"
)

const (
	statusTimeout      = 15 * time.Second
	statusPollInterval = time.Second
)

// ErrNoNode means that no node is running.
var ErrNoNode = errors.New("no node is running")

// RedirectS3Clients sends the new connections for the S3 address of from to that of to, as a DNS change would.
func (c *Cluster) RedirectS3Clients(from, to *Machine) {
	c.redirects.Store(from.GetS3Address(), to.GetS3Address())
}

func (c *Cluster) dial(ctx context.Context, _, address string) (net.Conn, error) {
	if target, isRedirected := c.redirects.Load(address); isRedirected {
		address = target.(string)
	}
	return c.clientHost.Dial(ctx, address)
}

// NewS3Client creates bucket unless it exists, and returns a client whose endpoint indexes are those of the
// present machines. Its requests time out after 10 s.
func (c *Cluster) NewS3Client(bucket string) *s3client.Client {
	config := s3client.Config{Bucket: bucket, AccessKey: AccessKey, SecretKey: SecretKey, RoundTripper: c.requests}
	for _, machine := range c.ListMachines() {
		config.Endpoints = append(config.Endpoints, machine.GetS3Address())
	}
	client, err := s3client.New(config)
	require.NoError(c.t, err)
	require.NoError(c.t, client.EnsureBucket(c.t.Context()))
	return client
}

// NewHTTPClient returns a client of the simulated network.
func (c *Cluster) NewHTTPClient() *http.Client { return &http.Client{Transport: c.requests} }

// Request is an HTTP request that the root key signs.
type Request struct {
	// SignedTime, unless zero, is used whatever the machine's clock shows.
	SignedTime time.Time
	Method     string
	// Target is the escaped path with the query, such as /bucket/key?tagging.
	Target string
	Header http.Header
	Body   []byte
	// IsAnonymous omits the signature.
	IsAnonymous bool
	// Key, unless nil, signs in place of the root key.
	Key *adminapi.Key
}

// Response is a complete HTTP response.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// SendS3Request sends request once. Any status is a success; an error wraps s3client.ErrNotSent if nothing was sent.
func (m *Machine) SendS3Request(ctx context.Context, request Request) (*Response, error) {
	return m.sendRequest(ctx, m.GetS3Address(), request)
}

func (m *Machine) sendRequest(ctx context.Context, address string, request Request) (*Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, "http://"+address+request.Target, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	if request.Header != nil {
		httpRequest.Header = request.Header.Clone()
	}
	if request.Method == http.MethodPost {
		// s3client.Transport sets it only for a PUT.
		httpRequest.Header.Set("Content-Length", fmt.Sprint(len(request.Body)))
	}
	signer := sigv4.Signer{AccessKeyID: AccessKey, Secret: SecretKey}
	if request.Key != nil {
		signer.AccessKeyID, signer.Secret = request.Key.AccessKey, request.Key.SecretKey
	}
	signedTime, transport := time.Now(), http.RoundTripper(m.cluster.requests)
	if !request.SignedTime.IsZero() {
		signedTime, transport = request.SignedTime, m.cluster.requests.clientTransport
	}
	if err := signer.Sign(httpRequest, sigv4.HashPayload(request.Body), signedTime); err != nil {
		return nil, err
	}
	if request.IsAnonymous {
		httpRequest.Header.Del("Authorization")
	}
	response, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", request.Method, httpRequest.URL, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("read response to %s %s: %w", request.Method, httpRequest.URL, err)
	}
	return &Response{Status: response.StatusCode, Header: response.Header, Body: body}, nil
}

// CallAdmin runs operation on machine over the simulated network. A refusal is an *adminapi.Error.
func CallAdmin[Input, Output any](ctx context.Context, machine *Machine, operation adminapi.Operation[Input, Output], input *Input) (*Output, error) {
	body, err := json.Marshal(input)
	if err == nil {
		body, err = operation.Encrypt(SecretKey, body)
	}
	if err != nil {
		return nil, err
	}
	// A new connection cannot be one that an earlier fault has broken.
	request := Request{Method: http.MethodPost, Target: operation.Path, Header: http.Header{"Connection": {"close"}}, Body: body}
	response, err := machine.sendRequest(ctx, machine.GetAdminAddress(), request)
	var refusal adminapi.Error
	if err == nil && response.Status == http.StatusPreconditionRequired && json.Unmarshal(response.Body, &refusal) == nil {
		request.Target += "?" + adminapi.NonceParameter + "=" + refusal.Nonce
		response, err = machine.sendRequest(ctx, machine.GetAdminAddress(), request)
	}
	if err != nil {
		return nil, err
	}
	if response.Status != http.StatusOK {
		return nil, &adminapi.Error{StatusCode: response.Status, Message: string(bytes.TrimSpace(response.Body))}
	}
	if body, err = operation.Decrypt(SecretKey, response.Body); err != nil {
		return nil, err
	}
	output := new(Output)
	return output, json.Unmarshal(body, output)
}

// SelectRunningMachine returns a random machine whose node is running, or ErrNoNode.
func (c *Cluster) SelectRunningMachine() (*Machine, error) {
	machines := c.ListRunningMachines()
	if len(machines) == 0 {
		return nil, ErrNoNode
	}
	return machines[c.drawSeed()%uint64(len(machines))], nil
}

// GetStatus returns the status as a random running node reports it.
func (c *Cluster) GetStatus(ctx context.Context) (*adminapi.Status, error) {
	machine, err := c.SelectRunningMachine()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return CallAdmin(ctx, machine, adminapi.GetStatus, &adminapi.Empty{})
}

// WaitHealed polls the status until it is healed. After timeout it returns an error with the latest status.
func (c *Cluster) WaitHealed(timeout time.Duration) error {
	return c.WaitForStatus(timeout, func(status *adminapi.Status) bool { return status.IsHealed })
}

// WaitForStatus polls the status until isExpected accepts it. After timeout it returns an error with the latest status.
func (c *Cluster) WaitForStatus(timeout time.Duration, isExpected func(*adminapi.Status) bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var status *adminapi.Status
	var err error
	if WaitUntil(ctx, statusPollInterval, func() bool {
		status, err = c.GetStatus(context.Background())
		return err == nil && isExpected(status)
	}) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("no status after %s: %w", timeout, err)
	}
	return fmt.Errorf("unexpected status after %s: %s", timeout, formatJSON(status))
}

// RunVerification rereads every copy, as `kavrel verify` does.
func (c *Cluster) RunVerification(ctx context.Context) (*adminapi.Verification, error) {
	machine, err := c.SelectRunningMachine()
	if err != nil {
		return nil, err
	}
	verification, err := CallAdmin(ctx, machine, adminapi.StartVerify, &adminapi.VerifyRequest{})
	for err == nil && len(verification.Pending) > 0 {
		verification, err = CallAdmin(ctx, machine, adminapi.ContinueVerify, verification)
	}
	return verification, err
}

// Verify runs a verification and returns an error unless all copies are present and good.
func (c *Cluster) Verify(ctx context.Context) error {
	verification, err := c.RunVerification(ctx)
	if err == nil && !verification.IsClean() {
		err = fmt.Errorf("verification is not clean: %s", formatJSON(verification))
	}
	return err
}

func formatJSON(document any) string {
	text, _ := json.Marshal(document) // The document was decoded from JSON.
	return string(text)
}
