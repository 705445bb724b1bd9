package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// nameList is a flag value of comma-separated names. White space around a name is no part of it.
type nameList []string

// Decode implements kong.MapperValue. It appends, because the flag can be repeated.
func (l *nameList) Decode(ctx *kong.DecodeContext) error {
	var text string
	if err := ctx.Scan.PopValueInto("list", &text); err != nil {
		return err
	}
	// An empty list differs from an absent flag.
	*l = append(nameList{}, *l...)
	for name := range strings.SplitSeq(text, ",") {
		if name = strings.TrimSpace(name); name != "" {
			*l = append(*l, name)
		}
	}
	return nil
}

var (
	domainPattern = regexp.MustCompile(`^\.?([\w-]+\.)*[\w-]+\.?$`)
	// mistypedPathPattern matches a control character, shell syntax that was not expanded, and a second path.
	mistypedPathPattern = regexp.MustCompile(`^[~$"']|\pC|[\pZ,;:]\.{0,2}/`)
	// substitutedPattern matches what word processors make of a leading hyphen, an outer quote and the space before a flag,
	// and a flag behind a space or an invisible character.
	substitutedPattern = regexp.MustCompile(`^[\pZ\p{Cf}-]*[\x{ad}‐-―−﹘﹣－]|^(--[\w-]+=)?[‘-‟«»‹›＂＇]|[\x{a0}\x{2000}-\x{200b}\x{202f}\x{3000}\x{feff}](--|[‐-―−]+)[a-z]|[\s\pZ\p{Cf}]--[a-z]`)
)

// checkPunctuation refuses an argument that looks like a flag or a quoted value, but would be taken as literal text.
func checkPunctuation(arguments []string) error {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if mistake := substitutedPattern.FindString(argument); mistake != "" {
			return fmt.Errorf("argument %q has typographic characters or an embedded flag in %+q, expected ASCII hyphens and quotes and one argument for each flag; "+
				"to keep them, put an argument after -- or a flag's value in its environment variable", argument, mistake)
		}
	}
	return nil
}

func checkDomain(domain string) error {
	if !domainPattern.MatchString(domain) {
		return fmt.Errorf("--s3-domain is %q, expected an ASCII domain name without a scheme, wildcard or port", domain)
	}
	return nil
}

// parseDirectory returns the absolute path that text, a value of flag, names without its outer white space.
func parseDirectory(flag, text string) (string, error) {
	path := strings.TrimSpace(text)
	if _, err := os.Stat(text); err == nil && path != text {
		return "", fmt.Errorf("%s is %q, and an earlier release created that directory with its white space; move its contents to %q and delete it", flag, text, path)
	}
	if mistake := mistypedPathPattern.FindString(path); mistake != "" {
		return "", fmt.Errorf("%s is %q, expected one path without %q", flag, text, mistake)
	}
	if path == "" {
		return "", fmt.Errorf("%s is %q, expected a directory", flag, text)
	}
	return filepath.Abs(path)
}
