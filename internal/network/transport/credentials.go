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
	"time"
)

const (
	keyDerivationLabel       = "kavrel peer key v1"
	ticketKeyDerivationLabel = "kavrel peer ticket key v1"
	// serverName is the same for all nodes, so that they share one entry of the session cache.
	serverName = "kavrel"
)

var errUnknownSecret = errors.New("peer certificate is not derived from an accepted cluster secret")

// newTLSConfig returns the configuration of both sides of a connection. Each secret determines an Ed25519 key.
// A node presents the key of secrets[0] and accepts a peer that proves possession of the key of any secret.
// Certificates only carry the key: names and validity periods are ignored, so no clock is involved.
//
// Each secret also determines a session ticket key, so a ticket from one node resumes a session with any other.
// That replaces the signatures of a handshake, but not its key exchange or the check of the peer's key.
func newTLSConfig(secrets [][]byte) (*tls.Config, error) {
	if len(secrets) == 0 {
		return nil, errors.New("no cluster secret is configured")
	}
	keys := make([]ed25519.PrivateKey, len(secrets))
	ticketKeys := make([][32]byte, len(secrets))
	for index, secret := range secrets {
		if len(secret) == 0 {
			return nil, fmt.Errorf("cluster secret %d is empty", index)
		}
		seed, err := hkdf.Key(sha256.New, secret, nil, keyDerivationLabel, ed25519.SeedSize)
		if err != nil {
			return nil, fmt.Errorf("derive key from cluster secret %d: %w", index, err)
		}
		keys[index] = ed25519.NewKeyFromSeed(seed)
		ticketKey, err := hkdf.Key(sha256.New, secret, nil, ticketKeyDerivationLabel, len(ticketKeys[index]))
		if err != nil {
			return nil, fmt.Errorf("derive ticket key from cluster secret %d: %w", index, err)
		}
		copy(ticketKeys[index][:], ticketKey)
	}
	// crypto/tls does not resume a session whose certificate has expired.
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, keys[0].Public(), keys[0])
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	config := &tls.Config{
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
		// The default, hybrid post-quantum key exchange costs half as much again per handshake: see journal/transport.md.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		ServerName:                  serverName,
		ClientSessionCache:          tls.NewLRUClientSessionCache(1),
		DynamicRecordSizingDisabled: true,
	}
	config.SetSessionTicketKeys(ticketKeys)
	return config, nil
}
