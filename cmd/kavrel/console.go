package main

import (
	"context"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type consoleCommand struct{ adminFlags }

func (*consoleCommand) Help() string {
	return formatHelp("The link does not contain the root key. It works once, on the asked node, within 15 minutes.",
		"kavrel console --admin-addr node1.example.com:13000")
}

func (c *consoleCommand) Run(ctx context.Context, t *terminal) error {
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.CreateConsoleLink, adminapi.Empty{})
	if err != nil {
		return err
	}
	link := c.client.GetBaseURL() + "/" + result.Fragment
	return t.printMessage(map[string]string{"url": link}, "%s", link)
}
