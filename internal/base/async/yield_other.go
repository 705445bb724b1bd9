//go:build !linux

package async

// YieldCore does nothing on this system.
func YieldCore() {}
