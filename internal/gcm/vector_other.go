//go:build !amd64 || purego

package gcm

func newVectorCipher([KeySize]byte) Cipher { return nil }
