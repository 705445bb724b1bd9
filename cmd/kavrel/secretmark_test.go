package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretInAVariableLosesItsByteOrderMark(t *testing.T) {
	t.Setenv("KAVREL_SECRET_KEY", "\ufeffvalue\r")
	text, err := secret{variable: "KAVREL_SECRET_KEY"}.readRequired()
	require.NoError(t, err)
	require.Equal(t, "value", text)
}
