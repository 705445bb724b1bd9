package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type configCommands struct {
	Get configGetCommand `cmd:"" help:"Show the settings."`
	Set configSetCommand `cmd:"" help:"Change a setting on every node, without a restart."`
}

// setting binds a name to one field of a Settings document.
type setting struct {
	name, meaning string
	parse         func(text string) error
	format        func() string
	// getValue is exact, whereas format may round.
	getValue func() any
	// isPresent is false in the document of a node whose release lacks the setting.
	isPresent bool
}

func listSettings(s *adminapi.Settings) []setting {
	return []setting{
		newRateSetting("repair-rate", "Cap on each node's repair upload; 0 selects each node's --repair-rate.", &s.RepairBytesPerSecond),
		newRateSetting("scrub-rate", "Rate of the background scrub of each disk, unless scrub-period requires more; 0 pauses it.", &s.ScrubBytesPerSecond),
		newDurationSetting("scrub-period", "Time within which the scrub rereads every body; 0 makes scrub-rate a cap.", &s.ScrubPeriodMillis),
		newDurationSetting("replace-after", "Absence after which a node's replicas are rebuilt elsewhere.", &s.ReplaceAfterMillis),
		newDurationSetting("skip-absent-after", "Wait after which a rebooted node starts without an absent voter, unless its disk may be restored; 0 is off.", &s.SkipAbsentAfterMillis),
		newTextSetting("erasure-code", "Code of new stripes of STANDARD_IA: auto, or K+M for K data and M parity fragments.", &s.ErasureCode),
		newSizeSetting("feed-limit", "Space for undelivered events on an average node; beyond it, consumers get gaps or scans.", &s.MaxFeedBytes),
		newTextSetting("auto-split", "Whether the cluster splits shards as it grows: on, off, or the number of storage nodes from which it does.", &s.AutoSplit),
		newSwitchSetting("pause-rebalance", "Stops the moves that even out the nodes.", &s.IsRebalancePaused),
		newSwitchSetting("hold-upgrade", "Keeps the cluster version, so that nodes can be downgraded.", &s.IsUpgradeHeld),
	}
}

func newRateSetting(name, meaning string, field **int64) setting {
	return setting{name, meaning, func(text string) error {
		var size byteSize
		err := size.UnmarshalText([]byte(text))
		*field = new(int64(size))
		return errors.Join(err, checkRate(name, size))
	}, func() string {
		// A rate that was typed in decimal units is shown in them.
		if **field%1_000_000 == 0 {
			return humanize.Bytes(uint64(**field)) + "/s"
		}
		return formatBytes(**field) + "/s"
	}, func() any { return **field }, *field != nil}
}

func newSizeSetting(name, meaning string, field **int64) setting {
	getBytes := func() int64 { return *cmp.Or(*field, new(int64)) }
	return setting{name, meaning, func(text string) error {
		var size byteSize
		err := size.UnmarshalText([]byte(text))
		*field = new(int64(size))
		return err
	}, func() string { return formatBytes(getBytes()) }, func() any { return getBytes() }, *field != nil}
}

func newDurationSetting(name, meaning string, field **int64) setting {
	// A node of the previous release omits a setting that it lacks.
	getMillis := func() int64 { return *cmp.Or(*field, new(int64)) }
	return setting{name, meaning, func(text string) error {
		var value duration
		err := value.UnmarshalText([]byte(text))
		*field = new(time.Duration(value).Milliseconds())
		return err
	}, func() string { return (time.Duration(getMillis()) * time.Millisecond).String() }, func() any { return getMillis() }, *field != nil}
}

// newTextSetting leaves the check of the value to the cluster.
func newTextSetting(name, meaning string, field **string) setting {
	getText := func() string { return *cmp.Or(*field, new(string)) }
	return setting{name, meaning, func(text string) error {
		*field = &text
		return nil
	}, getText, func() any { return getText() }, *field != nil}
}

func newSwitchSetting(name, meaning string, field **bool) setting {
	return setting{name, meaning, func(text string) error {
		index := slices.Index([]string{"false", "true", "off", "on", "no", "yes"}, strings.ToLower(text))
		if index < 0 {
			return fmt.Errorf("invalid value %q: expected true or false", text)
		}
		*field = new(index%2 == 1)
		return nil
	}, func() string { return strconv.FormatBool(**field) }, func() any { return **field }, *field != nil}
}

func findSetting(settings *adminapi.Settings, name string) (setting, error) {
	var names []string
	for _, candidate := range listSettings(settings) {
		if candidate.name == name {
			return candidate, nil
		}
		names = append(names, candidate.name)
	}
	return setting{}, fmt.Errorf("unknown setting %q: expected one of %s", name, strings.Join(names, ", "))
}

type configGetCommand struct {
	adminFlags
	Name string `arg:"" optional:"" help:"Setting to show. Default: all, with their meanings."`
}

func (*configGetCommand) Help() string {
	return formatHelp("With --json, it prints all settings, in bytes per second and milliseconds.", "kavrel config get repair-rate")
}

func (c *configGetCommand) Run(ctx context.Context, t *terminal) error {
	settings, err := callAdmin(ctx, &c.adminFlags, adminapi.GetSettings, adminapi.Empty{})
	if err != nil {
		return err
	}
	if c.Name == "" {
		return t.printResult(settings, func() {
			printTable(t.stdout, "NAME\tVALUE\tMEANING", listSettings(settings), func(s setting) []any { return []any{s.name, s.format(), s.meaning} })
		})
	}
	selected, err := findSetting(settings, c.Name)
	if err != nil {
		return err
	}
	return t.printMessage(settings, "%s", selected.format())
}

type configSetCommand struct {
	adminFlags
	Name  string   `arg:"" help:"Setting, as config get lists it."`
	Value []string `arg:"" help:"New value, such as 800MiB, 10m or true."`
}

func (*configSetCommand) Help() string {
	return formatHelp("Returns once every node that answers uses the new value, or after 5 seconds.",
		"kavrel config set repair-rate 800MiB", "kavrel config set replace-after 15m")
}

func (c *configSetCommand) Run(ctx context.Context, t *terminal) error {
	var settings adminapi.Settings
	selected, err := findSetting(&settings, c.Name)
	if err == nil {
		err = selected.parse(strings.Join(c.Value, " "))
	}
	if err != nil {
		return err
	}
	updated, err := callAdmin(ctx, &c.adminFlags, adminapi.UpdateSettings, settings)
	if err != nil {
		return err
	}
	if stored, _ := findSetting(updated, c.Name); !stored.isPresent {
		return fmt.Errorf("the node's release lacks the setting %s, so nothing has changed; finish the upgrade", c.Name)
	}
	return t.printMessage(updated, "%s is now %s.", c.Name, selected.format())
}
