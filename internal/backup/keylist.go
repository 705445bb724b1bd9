package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// maxRuleBytes keeps a rule with one more key below rclone's limit of 64 KiB for a line.
const maxRuleBytes = 32 << 10

// ListSavedKeys writes the keys in the output of Save in the two forms that limit rclone to them, and returns their number.
// keyOutput is for a copy with --metadata and --files-from-raw, which cleans paths. So a key with an empty path segment or with large
// metadata goes to filterOutput instead, for a copy with --filter-from and without --metadata. Keys that rclone never copies are omitted.
func ListSavedKeys(input io.Reader, bucketName string, keyOutput, filterOutput io.Writer) (keyCount int, err error) {
	file, err := newFileReader(input, bucketName)
	if err != nil {
		return 0, err
	}
	keys, rules := bufio.NewWriter(keyOutput), bufio.NewWriter(filterOutput)
	// rclone tries each rule on each key, so one rule has many keys. They are sorted, and its matcher merges their common prefixes.
	var patterns []byte
	writeRule := func() (err error) {
		if len(patterns) > 0 {
			_, err = fmt.Fprintf(rules, "+ /{{%s}}\n", patterns[1:])
		}
		patterns = patterns[:0]
		return err
	}
	file.handleUnmatched = func(saved *record) (err error) {
		if saved.isOmittedByRclone() {
			return nil
		}
		keyCount++
		if path := encodeRclonePath(saved.Key); !saved.hasEmptySegment() && !saved.hasLargeMetadata() {
			_, err = fmt.Fprintln(keys, path)
		} else if patterns = append(patterns, "|"+quoteRcloneRegexp(path)...); len(patterns) > maxRuleBytes {
			err = writeRule()
		}
		return err
	}
	if err := cmp.Or(file.skipRemainder(), writeRule()); err != nil {
		return 0, err
	}
	_, err = fmt.Fprintln(rules, "- **")
	return keyCount, errors.Join(err, keys.Flush(), rules.Flush())
}

// encodeRclonePath returns rclone's name for key. That has the Unicode symbol in place of a control character,
// and a quotation mark before such a symbol in key.
func encodeRclonePath(key string) string {
	const symbolOffset, deleteSymbol, quote = '\u2400', '\u2421', '\u201b'
	var path strings.Builder
	for _, character := range key {
		switch {
		case character < ' ':
			character += symbolOffset
		case character == '\x7f':
			character = deleteSymbol
		case character > symbolOffset && character < symbolOffset+' ' || character == deleteSymbol:
			path.WriteRune(quote)
		}
		path.WriteRune(character)
	}
	return path.String()
}

// quoteRcloneRegexp is regexp.QuoteMeta without any character that rclone's own pattern syntax uses.
func quoteRcloneRegexp(text string) string {
	var pattern strings.Builder
	for _, character := range text {
		if character > unicode.MaxASCII || unicode.IsLetter(character) || unicode.IsDigit(character) {
			pattern.WriteRune(character)
		} else {
			fmt.Fprintf(&pattern, `\x%02x`, character)
		}
	}
	return pattern.String()
}
