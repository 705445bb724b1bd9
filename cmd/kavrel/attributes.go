package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/backup"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// copyTimeout allows for a server-side copy of 5 GiB, whose response header arrives early.
const copyTimeout = 15 * time.Minute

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
			Timeout: copyTimeout,
			Transport: &http.Transport{
				DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout, ResponseHeaderTimeout: requestTimeout,
				TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: backup.RequestConcurrency,
			},
		},
		ReportProgress: func(objectCount int) { t.printProgress("%s objects done", formatCount(objectCount)) },
		ReportProblem:  func(key, problem string) { t.printNotice("Object %q %s.", key, problem) },
	}, errors.Join(keyErr, tlsErr)
}

type saveAttributesCommand struct {
	attributeFlags
	HasS3Remote            bool `name:"s3-remote" env:"KAVREL_S3_REMOTE" help:"Accept keys with an empty path segment, such as a//b, because the objects are copied to an S3 bucket. Implies --case-sensitive-remote."`
	HasCaseSensitiveRemote bool `name:"case-sensitive-remote" env:"KAVREL_CASE_SENSITIVE_REMOTE" help:"Accept keys that differ only in case or Unicode normal form, because the remote distinguishes both, as ext4 and XFS do."`
}

func (*saveAttributesCommand) Help() string {
	return formatHelp("Saves what a copy of the objects lacks: the bucket's ACL and policy, and each object's ACL, metadata, storage class, tags, retention and legal hold.",
		"kavrel bucket save-attributes photos photos.jsonl")
}

func (c *saveAttributesCommand) Run(ctx context.Context, t *terminal) error {
	bucket, err := c.openBucket(t)
	if err != nil {
		return err
	}
	options := backup.SaveOptions{HasS3Remote: c.HasS3Remote, HasCaseSensitiveRemote: c.HasCaseSensitiveRemote, TemporaryDirectory: filepath.Dir(c.File)}
	var result *backup.SaveResult
	if err := writeFileAtomically(c.File, func(file io.Writer) (err error) {
		output := bufio.NewWriter(file)
		result, err = bucket.Save(ctx, output, options)
		return errors.Join(err, output.Flush())
	}); err != nil {
		return err
	}
	err = t.printResult(result, func() {
		t.printLine("Wrote the attributes of %s objects to %s.", formatCount(result.ObjectCount), c.File)
		if result.NoncurrentVersionCount > 0 {
			t.printLine("The backup omits %s noncurrent versions.", formatCount(result.NoncurrentVersionCount))
		}
	})
	if err == nil && result.OmittedCount > 0 {
		err = fmt.Errorf("%s is complete, but rclone cannot copy %s objects; rename them, or copy them with another client", c.File, formatCount(result.OmittedCount))
	}
	return err
}

type listSavedKeysCommand struct {
	Name       string `arg:"" help:"Name of the bucket."`
	File       string `arg:"" help:"File with the attributes."`
	KeyFile    string `arg:"" help:"File to write for rclone's --files-from-raw."`
	FilterFile string `arg:"" help:"File to write for rclone's --filter-from, with the keys that have an empty path segment or large metadata."`
}

func (*listSavedKeysCommand) Help() string {
	return formatHelp("The copy of the objects keeps deleted ones too. These two files limit a restore to the saved keys. It needs no cluster.",
		"kavrel bucket list-saved-keys photos photos.jsonl photos.keys photos.filter")
}

func (c *listSavedKeysCommand) Run(t *terminal) error {
	if paths := map[string]bool{filepath.Clean(c.File): true, filepath.Clean(c.KeyFile): true, filepath.Clean(c.FilterFile): true}; len(paths) < 3 {
		return fmt.Errorf("the files are %s, %s and %s, expected three different ones", c.File, c.KeyFile, c.FilterFile)
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	var keyCount int
	var listErr error
	if err := writeFileAtomically(c.KeyFile, func(keys io.Writer) error {
		return writeFileAtomically(c.FilterFile, func(rules io.Writer) error {
			keyCount, listErr = backup.ListSavedKeys(newTextReader(file), c.Name, keys, rules)
			return listErr
		})
	}); err != nil {
		return fmt.Errorf("list the keys of %s: %w", c.File, cmp.Or(listErr, err))
	}
	return t.printMessage(map[string]int{"key_count": keyCount}, "Wrote %s keys to %s and %s.", formatCount(keyCount), c.KeyFile, c.FilterFile)
}

type restoreAttributesCommand struct {
	attributeFlags
	confirmFlags
	AllowMissing bool `help:"Succeed, and make the bucket public, although some saved objects or attributes are missing."`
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
	if err := c.confirm(ctx, t, "This restores the public access and the metadata, tags and locks of objects that %s had when %s was saved. "+
		"Objects that the file lacks become private.", c.Name, c.File); err != nil {
		return err
	}
	result, err := bucket.Restore(ctx, newTextReader(file), c.AllowMissing)
	if err != nil {
		return fmt.Errorf("restore %s: %w", c.File, err)
	}
	return t.printResult(result, func() {
		t.printLine("Restored the attributes of %s objects. %s objects were unknown or changed and are now private; %s are missing; %s lack an attribute.",
			formatCount(result.RestoredCount), formatCount(result.UnknownCount+result.ChangedCount), formatCount(result.MissingCount), formatCount(result.PartialCount))
		if result.IsPublic {
			t.printLine("Bucket %s is public again.", c.Name)
		}
	})
}
