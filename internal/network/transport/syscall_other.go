//go:build !linux

package transport

import "syscall"

func readDescriptor(descriptor uintptr, output []byte) (int, error) {
	return syscall.Read(int(descriptor), output)
}

func writeDescriptor(descriptor uintptr, prefix, data []byte, _ bool) (int, error) {
	if len(prefix) > 0 {
		data = prefix
	}
	return syscall.Write(int(descriptor), data)
}
