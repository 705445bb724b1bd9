package main

import (
	"context"
	"fmt"
	"os"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type remoteCommands struct {
	Add    remoteAddCommand    `cmd:"" help:"Define another cluster or S3 store, for replication and import."`
	List   remoteListCommand   `cmd:"" help:"List the remotes, without their secrets."`
	Remove remoteRemoveCommand `cmd:"" help:"Delete a remote to which no bucket is replicated."`
}

type remoteAddCommand struct {
	adminFlags
	Name         string `arg:"" help:"Name of the remote."`
	Endpoint     string `required:"" placeholder:"URL" help:"Its S3 address, which every node must reach. It needs https://, except on loopback."`
	Region       string `help:"Region in signatures. Default: the remote is asked."`
	RemoteCAFile string `name:"remote-ca-file" env:"KAVREL_REMOTE_CA_FILE" placeholder:"FILE" help:"Certificates that verify the endpoint. Default: each node's system roots."`
	Replace      bool   `help:"If the remote exists, change its endpoint or key."`
}

func (*remoteAddCommand) Help() string {
	return formatHelp("It reads the remote's key from KAVREL_REMOTE_ACCESS_KEY and KAVREL_REMOTE_SECRET_KEY, and fails unless the endpoint accepts that.",
		"kavrel remote add second-site --endpoint https://s3.second.example.com")
}

func (c *remoteAddCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.Remote{
		Name: c.Name, Endpoint: c.Endpoint, Region: c.Region, IsReplacement: c.Replace,
		AccessKey: os.Getenv("KAVREL_REMOTE_ACCESS_KEY"), SecretKey: os.Getenv("KAVREL_REMOTE_SECRET_KEY"),
	}
	if c.RemoteCAFile != "" {
		certificates, err := os.ReadFile(c.RemoteCAFile)
		if err != nil {
			return fmt.Errorf("--remote-ca-file: %w", err)
		} else if len(certificates) == 0 {
			return fmt.Errorf("--remote-ca-file: %s is empty", c.RemoteCAFile)
		}
		request.CACertificates = string(certificates)
	}
	remote, err := callAdmin(ctx, &c.adminFlags, adminapi.AddRemote, request)
	if err != nil {
		return err
	}
	return t.printMessage(remote, "Remote %s is %s, of kind %s.", remote.Name, remote.Endpoint, remote.Kind)
}

type remoteListCommand struct{ adminFlags }

func (*remoteListCommand) Help() string {
	return formatHelp("KIND is kavrel for another cluster, and s3 for any other store.", "kavrel remote list")
}

func (c *remoteListCommand) Run(ctx context.Context, t *terminal) error {
	remotes, err := callAdmin(ctx, &c.adminFlags, adminapi.ListRemotes, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(remotes, func() {
		printTable(t.stdout, "NAME\tKIND\tENDPOINT\tACCESS KEY", *remotes, func(remote adminapi.Remote) []any {
			return []any{remote.Name, remote.Kind, remote.Endpoint, remote.AccessKey}
		})
	})
}

type remoteRemoveCommand struct {
	adminFlags
	Name string `arg:"" help:"Name of the remote."`
}

func (*remoteRemoveCommand) Help() string {
	return formatHelp("It deletes the stored key, and changes nothing at the remote.", "kavrel remote remove second-site")
}

func (c *remoteRemoveCommand) Run(ctx context.Context, t *terminal) error {
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.RemoveRemote, adminapi.Remote{Name: c.Name})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Removed remote %s.", c.Name)
}
