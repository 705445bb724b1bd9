package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

const keyDerivationLabel = "kavrel peer key v1"

var errUnknownSecret = errors.New("peer certificate is not derived from an accepted cluster secret")

// newTLSConfig returns the configuration of both sides of a connection. Each secret determines an Ed25519 key.
// A node presents the key of secrets[0] and accepts a peer that proves possession of the key of any secret.
// Certificates only carry the key: names and validity periods are ignored, so no clock is involved.
func newTLSConfig(secrets [][]byte) (*tls.Config, error) {
	if len(secrets) == 0 {
		return nil, errors.New("no cluster secret is configured")
	}
	keys := make([]ed25519.PrivateKey, len(secrets))
	for index, secret := range secrets {
		if len(secret) == 0 {
			return nil, fmt.Errorf("cluster secret %d is empty", index)
		}
		seed, err := hkdf.Key(sha256.New, secret, nil, keyDerivationLabel, ed25519.SeedSize)
		if err != nil {
			return nil, fmt.Errorf("derive key from cluster secret %d: %w", index, err)
		}
		keys[index] = ed25519.NewKeyFromSeed(seed)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, keys[0].Public(), keys[0])
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: keys[0]}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces chain verification on both sides.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			isPeerKey := func(key ed25519.PrivateKey) bool {
				return key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey)
			}
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(keys, isPeerKey) {
				return errUnknownSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
