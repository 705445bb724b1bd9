package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"
)

const progressInterval = 2 * time.Second

// terminal keeps results on standard output and sends progress and questions to standard error.
type terminal struct {
	stdin          io.Reader
	stdout, stderr io.Writer
	isJSON         bool
	progressTime   time.Time
}

// printResult prints document as JSON if --json is set, and calls printText otherwise.
func (t *terminal) printResult(document any, printText func()) error {
	if !t.isJSON {
		printText()
		return nil
	}
	encoder := json.NewEncoder(t.stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// printMessage is printResult for a result whose text is one line.
func (t *terminal) printMessage(document any, format string, values ...any) error {
	return t.printResult(document, func() { t.printLine(format, values...) })
}

func (t *terminal) printLine(format string, values ...any) {
	fmt.Fprintf(t.stdout, format+"\n", values...)
}

func (t *terminal) printNotice(format string, values ...any) {
	fmt.Fprintf(t.stderr, format+"\n", values...)
}

// printProgress prints at most one line per progressInterval, and nothing for work that ends within the first one.
func (t *terminal) printProgress(format string, values ...any) {
	if t.progressTime.IsZero() {
		t.progressTime = time.Now()
	} else if time.Since(t.progressTime) >= progressInterval {
		t.progressTime = time.Now()
		t.printNotice(format, values...)
	}
}

// printTable prints one aligned row for each item under the tab-separated header.
func printTable[Item any](output io.Writer, header string, items []Item, getCells func(Item) []any) {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, header)
	for _, item := range items {
		var cells []string
		for _, cell := range getCells(item) {
			cells = append(cells, escapeText(fmt.Sprint(cell)))
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
}

// escapeText quotes text that could move the cursor or break a table, such as an object key with a control character.
func escapeText(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// confirmFlags belong to destructive commands.
type confirmFlags struct {
	Yes bool `short:"y" help:"Proceed without asking."`
}

// confirm states the effect of a command and returns nil only if the operator agrees.
func (f *confirmFlags) confirm(ctx context.Context, t *terminal, format string, values ...any) error {
	t.printNotice(format, values...)
	if f.Yes {
		return nil
	}
	fmt.Fprint(t.stderr, "Proceed? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(t.stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so nothing was changed; answer y or pass --yes")
}
