package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypographicPunctuationIsRefused(t *testing.T) {
	for _, line := range []string{
		"key create –read-only", "key create —read-only", "key create −−read-only", "key create ‑‑no-delete", "key create a\u00a0--read-only",
		"key create --prefix “a/”", "key create --prefix=‘a/’", "key create „a“", "cluster export –json", "disk list «a»",
		"key create \u2060--read-only", "key create \u200e--read-only", "key create a\u2060--read-only", "key create \t--read-only",
	} {
		var output strings.Builder
		// The unknown flag keeps the command from running if the check fails.
		status := runCommandLine(t.Context(), strings.Split(line+" --unknown", " "), &terminal{stdout: &output, stderr: &output})
		require.Equal(t, exitUsage, status, line)
		require.Contains(t, output.String(), "typographic", line)
	}
	for _, argument := range []string{" --read-only", "app --read-only"} {
		require.Error(t, checkPunctuation([]string{argument}), argument)
	}
	require.NoError(t, checkPunctuation([]string{"--read-only", "-", "2020–2021/a.jpg", "Anna’s key", "a – b", "--", "“a”", "–a"}))
}
