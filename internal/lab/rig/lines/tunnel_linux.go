package lines

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenTunnel makes a TUN device, of which each read and write is one IP packet.
func OpenTunnel(name string) (*os.File, error) { return openFile(name, 0, 0) }

const bundlingFlags, bundlingOffloads = unix.IFF_VNET_HDR, unix.TUN_F_CSUM | unix.TUN_F_TSO4

// openBundling is [OpenTunnel] for a device that works as a fast network card does: it takes
// and gives up to 64 KB of one TCP connection at once, behind prefixBytes.
func openBundling(name string) (*os.File, error) {
	return openFile(name, bundlingFlags, bundlingOffloads)
}

func openFile(name string, flags uint16, offloads int) (*os.File, error) {
	fd, err := open(name, flags, offloads)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

func open(name string, flags uint16, offloads int) (fd int, _ error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	if fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | flags)
	if err := errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request), unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}
