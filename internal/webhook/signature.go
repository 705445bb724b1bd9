package webhook

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	secretPrefix                   = "whsec_"
	minSecretBytes, maxSecretBytes = 24, 64
)

// GenerateSecret returns a value for Config.Secrets.
func GenerateSecret() string {
	key := make([]byte, sha256.Size)
	rand.Read(key)
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

func parseSecret(secret string) ([]byte, error) {
	encoded, hasPrefix := strings.CutPrefix(secret, secretPrefix)
	key, err := base64.StdEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(key) < minSecretBytes || len(key) > maxSecretBytes {
		return nil, fmt.Errorf("a secret is malformed, expected %s and the base64 of %d to %d bytes", secretPrefix, minSecretBytes, maxSecretBytes)
	}
	return key, nil
}

// signMessage sets the headers of the Standard Webhooks specification, with one signature for each key.
func signMessage(header http.Header, message Message, keys [][]byte, now time.Time) {
	timestamp, signatures := strconv.FormatInt(now.Unix(), 10), make([]string, len(keys))
	for index, key := range keys {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(message.id + "." + timestamp + "."))
		mac.Write(message.body)
		signatures[index] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	header.Set("Webhook-Id", message.id)
	header.Set("Webhook-Timestamp", timestamp)
	header.Set("Webhook-Signature", strings.Join(signatures, " "))
}
