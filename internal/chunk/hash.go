package chunk

import "github.com/zeebo/blake3"

// Hash is the BLAKE3-256 digest of a body.
type Hash [32]byte

// ComputeHash returns the digest of body.
func ComputeHash(body []byte) Hash { return blake3.Sum256(body) }
