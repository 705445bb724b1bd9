package cluster

// settingElementBytes approximates the memory of a rule, tag or list element without its text, in a record or in XML.
const settingElementBytes = 128

// EstimateSettingsSize approximates the memory of one copy of the bucket's rules, tags and policy. It allocates nothing.
func (b *Bucket) EstimateSettingsSize() int {
	size := len(b.Policy) + estimateTextSize(b.PublicPrefixes...) + estimateTagSize(b.Tags)
	for index := range b.LifecycleRules {
		rule := &b.LifecycleRules[index]
		size += estimateTextSize(rule.ID, rule.Prefix) + estimateTagSize(rule.Tags) + settingElementBytes*len(rule.Transitions)
	}
	for index := range b.CORSRules {
		rule := &b.CORSRules[index]
		size += estimateTextSize(rule.ID) + estimateTextSize(rule.AllowedOrigins...) + estimateTextSize(rule.AllowedMethods...) +
			estimateTextSize(rule.AllowedHeaders...) + estimateTextSize(rule.ExposeHeaders...)
	}
	for index := range b.Notifications {
		rule := &b.Notifications[index]
		size += estimateTextSize(rule.ID, rule.Webhook, rule.Prefix, rule.Suffix) + estimateTextSize(rule.Events...)
	}
	return size
}

func estimateTextSize(texts ...string) (size int) {
	for _, text := range texts {
		size += settingElementBytes + len(text)
	}
	return size
}

func estimateTagSize(tags []Tag) (size int) {
	for _, tag := range tags {
		size += estimateTextSize(tag.Key, tag.Value)
	}
	return size
}
