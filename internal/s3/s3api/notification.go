package s3api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	maxNotificationRuleCount = 100
)

type notificationConfiguration struct {
	Rules []notificationRule `xml:"QueueConfiguration"`
}

func (*notificationConfiguration) listRootNames() []string {
	return []string{"NotificationConfiguration"}
}

type notificationRule struct {
	ID     string `xml:"Id,omitempty"`
	Queue  string
	Events []string `xml:"Event"`
	Filter *notificationFilter
}

type notificationFilter struct {
	S3Key struct {
		Rules []filterRule `xml:"FilterRule"`
	}
}

type filterRule struct {
	Name  string
	Value exactText
}

func (c *notificationConfiguration) parse() (rules []cluster.NotificationRule, err error) {
	if len(c.Rules) > maxNotificationRuleCount {
		return nil, object.ErrInvalidArgument.WithMessage("The configuration has %d rules, expected at most %d.", len(c.Rules), maxNotificationRuleCount)
	}
	for index, element := range c.Rules {
		rule, err := element.parse()
		if err != nil {
			return nil, err
		}
		// A repeated request must give the same record, so the ID is not random.
		rule.ID = cmp.Or(rule.ID, fmt.Sprint("kavrel-rule-", index+1))
		for _, other := range rules {
			if other.ID == rule.ID {
				return nil, object.ErrInvalidArgument.WithMessage("Two rules have the Id %q.", rule.ID)
			}
			if areRulesOverlapping(&rule, &other) {
				return nil, object.ErrInvalidArgument.WithMessage("Rules %q and %q overlap: they select the same event of a key for one webhook.", other.ID, rule.ID)
			}
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func (n *notificationRule) parse() (rule cluster.NotificationRule, err error) {
	name, isValid := cluster.ParseWebhookARN(n.Queue)
	switch {
	case !isValid:
		return rule, object.ErrInvalidArgument.WithMessage("Queue is %.200q, expected %s.", n.Queue, cluster.FormatWebhookARN("NAME"))
	case len(n.Events) == 0:
		return rule, errMalformedXML.WithMessage("A QueueConfiguration has no Event.")
	case len(n.ID) > maxRuleIDLength:
		return rule, object.ErrInvalidArgument.WithMessage("An Id has %d bytes, expected at most %d.", len(n.ID), maxRuleIDLength)
	}
	rule = cluster.NotificationRule{ID: n.ID, Webhook: name}
	for _, pattern := range n.Events {
		if len((&cluster.NotificationRule{Events: []string{pattern}}).ListEventKinds()) == 0 {
			return rule, object.ErrInvalidArgument.WithMessage("Event %.200q is not supported for notifications.", pattern)
		}
		if !slices.Contains(rule.Events, pattern) {
			rule.Events = append(rule.Events, pattern)
		}
	}
	unsetFields := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filter := range getOrZero(n.Filter).S3Key.Rules {
		field := unsetFields[strings.ToLower(filter.Name)]
		if field == nil || len(filter.Value) > object.MaxKeyLength {
			return rule, object.ErrInvalidArgument.WithMessage("FilterRule %.200q is not the only prefix or suffix, with at most %d bytes.", filter.Name, object.MaxKeyLength)
		}
		*field = string(filter.Value)
		delete(unsetFields, strings.ToLower(filter.Name))
	}
	return rule, nil
}

// areRulesOverlapping is false for different webhooks, which each get their own copy of an event.
func areRulesOverlapping(a, b *cluster.NotificationRule) bool {
	return a.Webhook == b.Webhook && (strings.HasPrefix(a.Prefix, b.Prefix) || strings.HasPrefix(b.Prefix, a.Prefix)) &&
		(strings.HasSuffix(a.Suffix, b.Suffix) || strings.HasSuffix(b.Suffix, a.Suffix)) &&
		slices.ContainsFunc(a.ListEventKinds(), func(kind cluster.EventKind) bool { return slices.ContainsFunc(b.Events, kind.Matches) })
}

func getBucketNotifications(r *request) error {
	var document notificationConfiguration
	for _, rule := range r.bucket.Notifications {
		element := notificationRule{ID: rule.ID, Queue: cluster.FormatWebhookARN(rule.Webhook), Events: rule.Events}
		for _, filter := range []filterRule{{"prefix", exactText(rule.Prefix)}, {"suffix", exactText(rule.Suffix)}} {
			if filter.Value != "" {
				element.Filter = cmp.Or(element.Filter, &notificationFilter{})
				element.Filter.S3Key.Rules = append(element.Filter.S3Key.Rules, filter)
			}
		}
		document.Rules = append(document.Rules, element)
	}
	return r.writeXML("NotificationConfiguration", document)
}

func putBucketNotifications(r *request) error {
	var document notificationConfiguration
	if err := r.readXML(maxListBytes, &document); err != nil {
		return err
	}
	rules, err := document.parse()
	if err != nil {
		return err
	}
	for _, rule := range rules {
		// No webhook exists below cluster.Version5.
		errAbsent := object.ErrInvalidArgument.WithMessage("Webhook %.200q does not exist. The operator defines one with `kavrel webhook add`.", rule.Webhook)
		if _, err := findInMap(r, errAbsent, func(m *cluster.Map) *cluster.Webhook { return m.Webhooks[rule.Webhook] }); err != nil {
			return err
		}
	}
	return r.updateBucket(http.StatusOK, func(bucket *cluster.Bucket) error {
		bucket.Notifications = rules
		return nil
	})
}

// DescribeOrigin implements object.OriginDescriber.
func (r *request) DescribeOrigin() *object.Origin {
	origin := &object.Origin{Principal: cmp.Or(r.getCallerID(), "anonymous"), RequestID: r.id}
	if address := r.getClientAddress(); address.IsValid() {
		origin.SourceAddress = address.String()
	}
	if r.route.flags&isCopy != 0 {
		origin.PutKind = cluster.EventCopy
	} else if r.formFields != nil {
		origin.PutKind = cluster.EventPost
	}
	return origin
}
