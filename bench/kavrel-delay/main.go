//go:build linux

// Command kavrel-delay returns each packet that is routed to a TUN device to the kernel after a fixed delay.
// bench/capped-link.sh uses it, because many kernels are built without netem.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"
)

const maxPacketBytes = 128 << 10

type packet struct {
	data    []byte
	dueTime time.Time
}

func main() {
	var arguments struct {
		Device string        `arg:"" help:"TUN device, which is created if it does not exist."`
		Delay  time.Duration `arg:"" help:"Delay of each packet."`
	}
	parser := kong.Parse(&arguments)
	descriptor, err := openDevice(arguments.Device)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(delayPackets(descriptor, arguments.Delay))
}

// openDevice enables segmentation offload, without which one core cannot pass several Gbit/s.
func openDevice(name string) (descriptor int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, fmt.Errorf("device name %q: %w", name, err)
	}
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0); err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, os.NewSyscallError("TUNSETIFF", err)
	}
	return descriptor, os.NewSyscallError("TUNSETOFFLOAD", unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
}

// delayPackets waits in ppoll, because Go's timers have a resolution of 1 ms.
func delayPackets(descriptor int, delay time.Duration) error {
	var queue []packet
	for buffer := make([]byte, maxPacketBytes); ; {
		for ; len(queue) > 0 && time.Until(queue[0].dueTime) <= 0; queue = queue[1:] {
			if _, err := unix.Write(descriptor, queue[0].data); err != nil {
				return os.NewSyscallError("write", err)
			}
		}
		byteCount, err := unix.Read(descriptor, buffer)
		if err == nil {
			queue = append(queue, packet{slices.Clone(buffer[:byteCount]), time.Now().Add(delay)})
			continue
		}
		if !errors.Is(err, unix.EAGAIN) {
			return os.NewSyscallError("read", err)
		}
		timeout := unix.Timespec{Sec: 1}
		if len(queue) > 0 {
			timeout = unix.NsecToTimespec(int64(max(time.Until(queue[0].dueTime), 0)))
		}
		if _, err := unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, &timeout, nil); err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("ppoll", err)
		}
	}
}
