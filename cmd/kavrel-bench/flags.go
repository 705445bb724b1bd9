package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

func defineDefaults() kong.Vars {
	return kong.Vars{
		"zipf":            fmt.Sprint(load.DefaultZipfExponent),
		"attempts":        strconv.Itoa(load.DefaultMaxAttempts),
		"media_workloads": "slow-uploads,video,range,first-byte,put-latency,cpu,refusal,mix",
		"seed":            strconv.FormatInt(time.Now().UnixMicro(), 10),
	}
}

// byteSize is a flag value such as 64KiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	// humanize drops commas, also a decimal one.
	if err != nil || size == 0 || size > math.MaxInt64/2 || strings.Contains(string(text), ",") {
		return fmt.Errorf("size is %q, expected a positive size such as 64KiB", text)
	}
	*s = byteSize(size)
	return nil
}

// sizeRange is a flag value such as 4KiB or 64KiB-256KiB.
type sizeRange struct{ minimum, maximum byteSize }

func (r *sizeRange) UnmarshalText(text []byte) error {
	minimum, maximum, isRange := strings.Cut(string(text), "-")
	if !isRange {
		maximum = minimum
	}
	if r.minimum.UnmarshalText([]byte(minimum)) != nil || r.maximum.UnmarshalText([]byte(maximum)) != nil || r.maximum < r.minimum {
		return fmt.Errorf("size is %q, expected a size such as 4KiB or an ascending range such as 64KiB-256KiB", text)
	}
	return nil
}

// endpointFlags select an existing S3 service.
type endpointFlags struct {
	Endpoints []string      `required:"" placeholder:"URL" help:"S3 endpoints, separated by commas."`
	Bucket    string        `default:"bench" help:"Bucket, which is created if it does not exist."`
	AccessKey string        `required:"" env:"KAVREL_ACCESS_KEY,AWS_ACCESS_KEY_ID" help:"Access key ID."`
	SecretKey string        `required:"" env:"KAVREL_SECRET_KEY,AWS_SECRET_ACCESS_KEY" help:"Secret key."`
	Region    string        `default:"us-east-1" help:"Region of the signatures."`
	Timeout   time.Duration `default:"10s" help:"Timeout of one request."`
}

func (f *endpointFlags) buildClientConfig() s3client.Config {
	return s3client.Config{Endpoints: f.Endpoints, Bucket: f.Bucket, AccessKey: f.AccessKey, SecretKey: f.SecretKey, Region: f.Region, Timeout: f.Timeout}
}

// connect returns a client whose bucket exists.
func (f *endpointFlags) connect(ctx context.Context) (*s3client.Client, error) {
	client, err := s3client.New(f.buildClientConfig())
	if err != nil {
		return nil, err
	}
	return client, client.EnsureBucket(ctx)
}

// clusterFlags configure a temporary local cluster.
type clusterFlags struct {
	Binary      string        `type:"existingfile" help:"kavrel executable. By default it is built from the module in the working directory."`
	Dir         string        `type:"existingdir" help:"Parent of the cluster's temporary directory, which selects the disk. Default: the system's temporary directory."`
	Nodes       int           `help:"Node count, if not the default of the benchmark."`
	Shards      int           `help:"Shard count, if not the default of the benchmark."`
	ServerFlag  []string      `sep:"none" placeholder:"FLAG" help:"Extra flag of every server, as in --server-flag=--memory=1GiB. Repeatable."`
	HealTimeout time.Duration `default:"10m" help:"Timeout of each wait for healing."`
	Keep        bool          `help:"Keep the cluster's data and logs."`
}

func (f *clusterFlags) buildConfig(terminal console) testbed.Config {
	return testbed.Config{
		Binary: f.Binary, ParentDirectory: f.Dir, NodeCount: f.Nodes, ShardCount: f.Shards, ServerFlags: f.ServerFlag,
		HealTimeout: f.HealTimeout, ShouldKeepData: f.Keep, Progress: terminal.progress,
	}
}

// outputFlags select the form of a result.
type outputFlags struct {
	JSON   bool   `help:"Print JSON instead of text."`
	Output string `short:"o" placeholder:"FILE" help:"Also write the JSON to this file."`
}

func (f *outputFlags) writeResult(terminal console, result any, writeText func(io.Writer) error) error {
	var fileErr error
	if f.Output != "" {
		fileErr = writeJSON(f.Output, result)
	}
	if f.JSON {
		return errors.Join(fileErr, json.NewEncoder(terminal.output).Encode(result))
	}
	return errors.Join(fileErr, writeText(terminal.output))
}
