package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type webhookCommands struct {
	Add    webhookAddCommand    `cmd:"" help:"Define a URL to which buckets can send their events."`
	List   webhookListCommand   `cmd:"" help:"List the webhooks with their backlogs."`
	Remove webhookRemoveCommand `cmd:"" help:"Delete a webhook that no bucket names."`
}

type webhookAddCommand struct {
	adminFlags
	Name         string `arg:"" help:"Name of the webhook."`
	URL          string `name:"url" required:"" help:"Receives one POST for each event, from any storage node."`
	Replace      bool   `help:"Change an existing webhook, which keeps its backlog and its newest secret."`
	RotateSecret bool   `help:"With --replace, sign with a new secret too, until the next --replace."`
}

func (*webhookAddCommand) Help() string {
	return formatHelp("Prints the ARN for a bucket's notification configuration, and the secret that signs each delivery. The secret is shown only once.",
		"kavrel webhook add thumbnails --url https://workers.example.com/events")
}

func (c *webhookAddCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.WebhookRequest{Name: c.Name, URL: c.URL, IsReplacement: c.Replace, RotatesSecret: c.RotateSecret}
	webhook, err := callAdmin(ctx, &c.adminFlags, adminapi.AddWebhook, request)
	if err != nil {
		return err
	}
	if webhook.Secret == "" {
		return t.printMessage(webhook, "WEBHOOK_ARN=%s", webhook.ARN)
	}
	return t.printMessage(webhook, "WEBHOOK_ARN=%s\nWEBHOOK_SECRET=%s", webhook.ARN, webhook.Secret)
}

type webhookListCommand struct{ adminFlags }

func (*webhookListCommand) Help() string {
	return formatHelp("The path and query of a URL are not shown, because they may hold a secret.", "kavrel webhook list")
}

func (c *webhookListCommand) Run(ctx context.Context, t *terminal) error {
	webhooks, err := callAdmin(ctx, &c.adminFlags, adminapi.ListWebhooks, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(webhooks, func() {
		printTable(t.stdout, "NAME\tARN\tORIGIN\tBUCKETS\tBACKLOG\tLAG\tDROPPED\tERROR", *webhooks, func(webhook adminapi.Webhook) []any {
			return []any{
				webhook.Name, webhook.ARN, webhook.Origin, cmp.Or(strings.Join(webhook.Buckets, ","), "none"),
				markPartial(formatCount(webhook.BacklogCount), webhook.UnknownShardCount > 0), formatLag(webhook.LagSeconds),
				formatCount(webhook.DroppedCount), cmp.Or(webhook.Error, "none"),
			}
		})
	})
}

type webhookRemoveCommand struct {
	adminFlags
	confirmFlags
	Name string `arg:"" help:"Name of the webhook."`
}

func (*webhookRemoveCommand) Help() string {
	return formatHelp("Remove it from each bucket's notification configuration first. It asks for confirmation if events may be undelivered.", "kavrel webhook remove thumbnails")
}

func (c *webhookRemoveCommand) Run(ctx context.Context, t *terminal) error {
	webhooks, err := callAdmin(ctx, &c.adminFlags, adminapi.ListWebhooks, adminapi.Empty{})
	if err != nil {
		return err
	}
	for _, webhook := range *webhooks {
		if webhook.Name == c.Name && len(webhook.Buckets) == 0 && (webhook.BacklogCount > 0 || webhook.UnknownShardCount > 0) {
			if err := c.confirm(ctx, t, "This deletes %s undelivered events.", markPartial(formatCount(webhook.BacklogCount), webhook.UnknownShardCount > 0)); err != nil {
				return err
			}
		}
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.RemoveWebhook, adminapi.WebhookRequest{Name: c.Name})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Removed webhook %s.", c.Name)
}

// formatLag rounds up.
func formatLag(seconds float64) string {
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

func describeBacklog(progress adminapi.FeedProgress) string {
	return fmt.Sprintf("%s events queued, lag at most %s", markPartial(formatCount(progress.BacklogCount), progress.UnknownShardCount > 0), formatLag(progress.LagSeconds))
}

// printFeed prints the lines of `kavrel status` about the first few consumers of the feed.
func printFeed(t *terminal, s *adminapi.Summary) {
	const maxLineCount = 10
	for _, webhook := range s.Webhooks[:min(len(s.Webhooks), maxLineCount)] {
		t.printLine("Webhook  %s: %s", webhook.Name, describeBacklog(webhook.FeedProgress))
	}
	for _, replication := range s.Replications[:min(len(s.Replications), maxLineCount)] {
		if replication.Remote == "" {
			t.printLine("Replica  %s here: read-only, complete %s", replication.Bucket, describeCompleteness(&replication))
			continue
		}
		t.printLine("Replica  %s at %s: %s, %s", replication.Bucket, replication.Remote, replication.State, describeBacklog(replication.FeedProgress))
	}
}
