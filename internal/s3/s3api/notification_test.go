package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func formatQueueRule(webhook, event string, filters ...string) string {
	rule := "<QueueConfiguration><Queue>" + cluster.FormatWebhookARN(webhook) + "</Queue><Event>" + event + "</Event><Filter><S3Key>"
	for _, filter := range filters {
		name, value, _ := strings.Cut(filter, "=")
		rule += "<FilterRule><Name>" + name + "</Name><Value>" + value + "</Value></FilterRule>"
	}
	return rule + "</S3Key></Filter></QueueConfiguration>"
}

func parseNotificationRules(rules string) ([]cluster.NotificationRule, error) {
	var document notificationConfiguration
	if err := decodeXML([]byte("<NotificationConfiguration>"+rules+"</NotificationConfiguration>"), &document); err != nil {
		return nil, err
	}
	return document.parse()
}

func TestNotificationRulesAreValidated(t *testing.T) {
	const created = "s3:ObjectCreated:*"
	for rules, expectedError := range map[string]string{
		"": "",
		formatQueueRule("a", created, "Prefix=x/") + formatQueueRule("a", created, "prefix=y/"):         "",
		formatQueueRule("a", created, "suffix=.jpg") + formatQueueRule("a", created, "suffix=.png"):     "",
		formatQueueRule("a", created) + formatQueueRule("a", "s3:LifecycleTransition"):                  "",
		formatQueueRule("a", created) + formatQueueRule("b", created):                                   "",
		formatQueueRule("a", created, "suffix=g") + formatQueueRule("a", "s3:ObjectCreated:Put"):        "overlap",
		formatQueueRule("a", "ObjectCreated:*"):                                                         "is not supported",
		formatQueueRule("a", "s3:ObjectAccessed:*"):                                                     "is not supported",
		formatQueueRule("a", "s3:*"):                                                                    "is not supported",
		formatQueueRule("a", created, "prefix=a", "prefix=b"):                                           "not the only prefix",
		formatQueueRule("a", created, "infix=a"):                                                        "not the only prefix",
		strings.Replace(formatQueueRule("a", created), "kavrel", "aws", 1):                              "expected arn:kavrel:sqs::NAME:webhook",
		"<QueueConfiguration><Queue>" + cluster.FormatWebhookARN("a") + "</Queue></QueueConfiguration>": "no Event",
		"<EventBridgeConfiguration/>":                                                                   "NotImplemented",
	} {
		if _, err := parseNotificationRules(rules); expectedError == "" {
			require.NoError(t, err, rules)
		} else {
			require.ErrorContains(t, err, expectedError, rules)
		}
	}
}

func FuzzAcceptedNotificationRulesSelectAnEventOnce(f *testing.F) {
	f.Add(formatQueueRule("a", "s3:ObjectRemoved:*", "prefix=x")+formatQueueRule("a", "s3:ObjectRemoved:Delete", "prefix=y"), "x")
	f.Fuzz(func(t *testing.T, text, key string) {
		rules, _ := parseNotificationRules(text)
		selected := map[[2]any]bool{}
		for _, rule := range rules {
			require.NotEmpty(t, rule.ListEventKinds())
			for _, kind := range rule.ListEventKinds() {
				if rule.MatchesKey(key) {
					require.False(t, selected[[2]any{rule.Webhook, kind}])
					selected[[2]any{rule.Webhook, kind}] = true
				}
			}
		}
	})
}
