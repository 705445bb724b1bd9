package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/kavrel/kavrel/internal/backup"
	"github.com/kavrel/kavrel/internal/sigv4"
)

// attributeFlags belong to the commands that reach a bucket through the S3 API.
type attributeFlags struct {
	Name       string `arg:"" help:"Name of the bucket."`
	File       string `arg:"" help:"File with the attributes."`
	Endpoint   string `default:"http://127.0.0.1:9000" placeholder:"URL" help:"S3 endpoint of any node. Default: ${default}."`
	EndpointCA string `name:"endpoint-ca" placeholder:"FILE" help:"PEM certificates to trust for an https:// endpoint. Default: those of the system."`
	rootKeyFlags
}

func (f *attributeFlags) openBucket(t *terminal) (*backup.Bucket, error) {
	rootKey, keyErr := f.readRootKey()
	tlsConfig, tlsErr := readTLSConfig("--endpoint-ca", f.EndpointCA)
	endpoint := f.Endpoint
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	return &backup.Bucket{
		Endpoint: endpoint, Name: f.Name, Signer: &sigv4.Signer{AccessKeyID: rootKey.AccessKey, Secret: rootKey.SecretKey},
		Client: &http.Client{
			Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: backup.RequestConcurrency},
		},
		ReportProgress: func(objectCount int) { t.printProgress("%s objects done", formatCount(objectCount)) },
	}, errors.Join(keyErr, tlsErr)
}

type saveAttributesCommand struct{ attributeFlags }

func (*saveAttributesCommand) Help() string {
	return formatHelp("Saves what a copy of the objects lacks: the bucket's ACL and policy, and each object's ACL, tags, retention and legal hold.",
		"kavrel bucket save-attributes photos photos.jsonl")
}

func (c *saveAttributesCommand) Run(ctx context.Context, t *terminal) error {
	bucket, err := c.openBucket(t)
	if err != nil {
		return err
	}
	var objectCount int
	if err := writeFileAtomically(c.File, func(file io.Writer) (err error) {
		output := bufio.NewWriter(file)
		objectCount, err = bucket.Save(ctx, output)
		return errors.Join(err, output.Flush())
	}); err != nil {
		return err
	}
	return t.printMessage(map[string]int{"object_count": objectCount}, "Wrote the attributes of %s objects to %s.", formatCount(objectCount), c.File)
}

type restoreAttributesCommand struct {
	attributeFlags
	confirmFlags
	AllowMissing bool `help:"Make the bucket public although it lacks some saved objects."`
}

func (*restoreAttributesCommand) Help() string {
	return formatHelp("Run it after all objects are copied back. If the bucket was public, it becomes public last. After an error, repeat the command.",
		"kavrel bucket restore-attributes photos photos.jsonl")
}

func (c *restoreAttributesCommand) Run(ctx context.Context, t *terminal) error {
	bucket, err := c.openBucket(t)
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := c.confirm(ctx, t, "This restores the public access that %s had when %s was saved. Objects that the file lacks become private.", c.Name, c.File); err != nil {
		return err
	}
	result, err := bucket.Restore(ctx, file, c.AllowMissing)
	if err != nil {
		return fmt.Errorf("restore %s: %w", c.File, err)
	}
	return t.printResult(result, func() {
		t.printLine("Restored the attributes of %s objects. %s objects were unknown or changed and are now private; %s are missing.",
			formatCount(result.RestoredCount), formatCount(result.UnknownCount), formatCount(result.MissingCount))
		if result.KeptRetentionCount > 0 {
			t.printLine("%s objects keep their present retention, which the saved one may not replace.", formatCount(result.KeptRetentionCount))
		}
		if result.IsPublic {
			t.printLine("Bucket %s is public again.", c.Name)
		}
	})
}
