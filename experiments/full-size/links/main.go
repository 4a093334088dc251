//go:build linux

// Command links forwards IPv4 packets between TUN devices, with a fixed delay for each pair.
// Standard input has a JSON matrix of one-way delays in milliseconds. Device N is linkN, and has the address 192.0.2.(N+1).
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"
)

// destinationOffset is the offset of the destination address's last byte in an IPv4 header.
const destinationOffset = 19

type packet struct {
	data    []byte
	dueTime time.Time
}

func createDevice(name string) *os.File {
	descriptor, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		log.Fatalf("opening /dev/net/tun: %v", err)
	}
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], name)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		log.Fatalf("creating device %s: %v", name, errno)
	}
	return os.NewFile(uintptr(descriptor), name)
}

func deliverPackets(queue <-chan packet, destination *os.File) {
	for next := range queue {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // A device that is down loses the packet.
	}
}

func forwardPackets(source *os.File, devices []*os.File, delaysMS []float64) {
	queues := make([]chan packet, len(devices))
	for index, device := range devices {
		queues[index] = make(chan packet, 1<<14)
		go deliverPackets(queues[index], device)
	}
	buffer := make([]byte, 1<<16)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			log.Fatalf("reading %s: %v", source.Name(), err)
		}
		if index := int(buffer[destinationOffset]) - 1; buffer[0]>>4 == 4 && index >= 0 && index < len(queues) {
			queues[index] <- packet{slices.Clone(buffer[:size]), time.Now().Add(time.Duration(delaysMS[index] * float64(time.Millisecond)))}
		}
	}
}

func main() {
	var delaysMS [][]float64
	if err := json.NewDecoder(os.Stdin).Decode(&delaysMS); err != nil {
		log.Fatalf("reading the delay matrix: %v", err)
	}
	devices := make([]*os.File, len(delaysMS))
	for index := range devices {
		devices[index] = createDevice(fmt.Sprintf("link%d", index))
	}
	for index, device := range devices {
		go forwardPackets(device, devices, delaysMS[index])
	}
	select {}
}
