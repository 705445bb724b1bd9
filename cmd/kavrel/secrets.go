package main

import (
	"fmt"
	"os"
	"strings"
	"unicode"
)

const (
	minClusterSecretLength = 32
	minSecretKeyLength     = 8
)

// rootKeyFlags locate the root key. Secrets have no flags of their own, because any user can list a process's arguments.
type rootKeyFlags struct {
	AccessKeyFile string `placeholder:"FILE" group:"Secrets" help:"File with the root access key. Overrides KAVREL_ACCESS_KEY."`
	SecretKeyFile string `placeholder:"FILE" group:"Secrets" help:"File with the root secret key. Overrides KAVREL_SECRET_KEY."`
}

// secret is a value that comes from a file or else from an environment variable.
type secret struct {
	variable, path string
	minLength      int
}

func (f *rootKeyFlags) getAccessKey() secret { return secret{"KAVREL_ACCESS_KEY", f.AccessKeyFile, 1} }

func (f *rootKeyFlags) getSecretKey() secret {
	return secret{"KAVREL_SECRET_KEY", f.SecretKeyFile, minSecretKeyLength}
}

// readOptional returns the secret without a byte-order mark or surrounding white space, or "" if it is not set.
func (s secret) readOptional() (string, error) {
	source, text := s.variable, os.Getenv(s.variable)
	if s.path != "" {
		content, err := readTextFile(s.path)
		if err != nil {
			return "", fmt.Errorf("read %s: %w", s.getFileFlag(), err)
		}
		source, text = s.getFileFlag()+" "+s.path, string(content)
	} else if text == "" {
		return "", nil
	}
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	if strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf("%s contains a line break or control character; expected one line of UTF-8 text", source)
	}
	if len(text) < s.minLength {
		return "", fmt.Errorf("%s has %d characters, expected at least %d; `openssl rand -hex 32` generates a secret",
			source, len(text), s.minLength)
	}
	return text, nil
}

func (s secret) readRequired() (string, error) {
	text, err := s.readOptional()
	if err == nil && text == "" {
		err = fmt.Errorf("%s is not set and has no default; set it, or pass %s", s.variable, s.getFileFlag())
	}
	return text, err
}

func (s secret) getFileFlag() string {
	return "--" + strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(s.variable, "KAVREL_"), "_", "-")) + "-file"
}
