package simulation

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const maxAttemptCount = 3

// errUnavailable means that no attempt got a final answer, so the outcome of a mutation is unknown.
var errUnavailable = errors.New("no final answer")

// bucketClient is one sequential client of a bucket. Like an SDK, it repeats a request with the same invocation ID.
type bucketClient struct {
	*run
	bucket string
	random *rand.Rand
	// lostAttemptCount counts the attempts without a final answer, which may still take effect.
	lostAttemptCount int
	// observe, unless nil, gets each request of send without a response, and then with a successful one.
	observe func(simcluster.Request, *simcluster.Response)
}

// newBucketClient creates bucket. Each client of a run has its own randomStream.
func newBucketClient(r *run, bucket string, randomStream uint64) *bucketClient {
	r.cluster.NewS3Client(bucket)
	return &bucketClient{run: r, bucket: bucket, random: rand.New(rand.NewPCG(r.schedule.cluster.Seed, randomStream))}
}

// hasErrorCode reports whether err is a refusal with the S3 error code.
func hasErrorCode(err error, code string) bool {
	return err != nil && strings.Contains(err.Error(), "<Code>"+code+"</Code>")
}

// checkRefusal returns nil if err, the result of action, is a refusal with code.
func checkRefusal(action string, err error, code string) error {
	switch {
	case hasErrorCode(err, code):
		return nil
	case err == nil:
		return fmt.Errorf("%s succeeded, expected %s", action, code)
	}
	return fmt.Errorf("%s: %w", action, err)
}

func encodeTagging(value string) []byte {
	return []byte("<Tagging><TagSet><Tag><Key>name</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>")
}

// send returns a successful response, an error that wraps errUnavailable, or an error for a refusal.
func (c *bucketClient) send(method, target string, header http.Header, body []byte) (response *simcluster.Response, err error) {
	request := simcluster.Request{Method: method, Target: "/" + c.bucket + "/" + target, Header: http.Header{}, Body: body}
	for name, values := range header {
		request.Header[name] = values
	}
	request.Header.Set(invocationIDHeader, fmt.Sprintf("%016x", c.random.Uint64()))
	request.Header.Set("User-Agent", uniqueIDAgent)
	if c.observe != nil {
		c.observe(request, nil)
		defer func() { c.observe(request, response) }()
	}
	for index := range maxAttemptCount {
		request.Header.Set(attemptHeader, fmt.Sprintf(attemptFormat, index+1))
		var machine *simcluster.Machine
		if machine, err = c.cluster.SelectRunningMachine(); err != nil {
			break
		}
		if response, err = c.sendOnce(machine, request); !errors.Is(err, errUnavailable) {
			return response, err
		}
		c.lostAttemptCount++
	}
	return nil, errors.Join(errUnavailable, err)
}

func (c *bucketClient) sendOnce(machine *simcluster.Machine, request simcluster.Request) (*simcluster.Response, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	response, err := machine.SendS3Request(ctx, request)
	if err != nil {
		return nil, errors.Join(errUnavailable, err)
	}
	// A long copy or completion reports its error in the body of a 200 response. The errors of DeleteObjects are per key.
	text := string(response.Body)
	if response.Status < http.StatusMultipleChoices && (!strings.Contains(text, "<Error>") || strings.Contains(text, "<DeleteResult")) {
		return response, nil
	}
	err = fmt.Errorf("%s %s on %s: status %d: %s", request.Method, request.Target, machine, response.Status, text)
	if response.Status >= http.StatusInternalServerError || response.Status == http.StatusOK || strings.Contains(text, "RequestTimeout") {
		err = errors.Join(errUnavailable, err)
	}
	return nil, err
}

func (c *bucketClient) fetchDocument(method, target string, document any) error {
	response, err := c.send(method, target, nil, nil)
	if err != nil {
		return err
	}
	return xml.Unmarshal(response.Body, document)
}

func digestBody(body []byte) string { return fmt.Sprintf("%d:%.6x", len(body), sha256.Sum256(body)) }

func (c *bucketClient) generateBody() []byte {
	return c.generateBytes(c.random.IntN(choose(c.random, 2, 4, 8) * c.schedule.cluster.ChunkSize))
}

func (c *bucketClient) generateBytes(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, c.random.Uint64()))).Read(body) // It never fails.
	return body
}
