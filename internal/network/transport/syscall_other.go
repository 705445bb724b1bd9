//go:build !linux

package transport

import "syscall"

func readDescriptor(descriptor uintptr, output []byte) (int, error) {
	return syscall.Read(int(descriptor), output)
}

func writeDescriptor(descriptor uintptr, data []byte, _ bool) (int, error) {
	return syscall.Write(int(descriptor), data)
}
