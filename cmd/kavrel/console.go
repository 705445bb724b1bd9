package main

import "github.com/kavrel/kavrel/internal/admin/console"

type consoleCommand struct{ adminFlags }

func (*consoleCommand) Help() string {
	return formatHelp("The link is signed with the root key, does not contain it, and is valid on every node for 15 minutes.",
		"kavrel console --admin-addr node1.example.com:13000")
}

func (c *consoleCommand) Run(t *terminal) error {
	if err := c.connect(); err != nil {
		return err
	}
	link := c.client.GetBaseURL() + "/" + console.MakeLinkFragment(c.rootKey)
	return t.printMessage(map[string]string{"url": link}, "%s", link)
}
