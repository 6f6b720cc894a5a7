package lines

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenTunnel makes a TUN device, of which each read and write is one IP packet.
func OpenTunnel(name string) (*os.File, error) { return open(name, 0, 0) }

// openBundling is [OpenTunnel] for a device that works as a fast network card does: it takes
// and gives up to 64 KB of one TCP connection at once, behind prefixBytes.
func openBundling(name string) (*os.File, error) {
	return open(name, unix.IFF_VNET_HDR, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

func open(name string, flags uint16, offloads int) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | flags)
	if err := errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// inject writes a packet, which may be lost. Unlike Write, it waits for no other writer.
func inject(device *os.File, packet []byte) {
	if raw, err := device.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.Write(int(fd), packet) })
	}
}
