package admin

import "runtime/debug"

// releaseNumber heads the newest section of CHANGELOG.md.
const releaseNumber = "0.5.0"

// revisionLength is that of an abbreviated commit ID.
const revisionLength = 7

// GetRelease returns the release's number and, for a build from a Git checkout, its commit, such as "0.5.0+1a2b3c4".
func GetRelease() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return releaseNumber + "+" + setting.Value[:min(len(setting.Value), revisionLength)]
			}
		}
	}
	return releaseNumber
}
