//go:build linux

// Command links forwards IPv4 packets between TUN devices, with a fixed delay for each pair.
// Standard input has a JSON array with one machine for each device. Device N is linkN, and has the address 192.0.2.(N+1).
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

const queueLength = 1 << 14

// bytesPerPacketCost is the size that costs a tunnel as much as one more packet.
const bytesPerPacketCost = 10_000

type machine struct {
	// DelaysMS holds the one-way delay to each machine.
	DelaysMS []float64 `json:"delays_ms"`
	// PacketCostUS is the time for which a packet occupies the machine's queue in its direction, as in a tunnel in user space.
	PacketCostUS float64 `json:"packet_cost_us"`
	device       *os.File
	incoming     chan packet
}

type packet struct {
	data    []byte
	dueTime time.Time
}

// passQueue returns when a packet of size bytes that arrives at arrivalTime leaves a queue that is busy until idleTime.
func (m *machine) passQueue(idleTime, arrivalTime time.Time, size int) time.Time {
	cost := m.PacketCostUS * (1 + float64(size)/bytesPerPacketCost) * float64(time.Microsecond)
	return slices.MaxFunc([]time.Time{idleTime, arrivalTime}, time.Time.Compare).Add(time.Duration(cost))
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

func delayPackets(queue <-chan packet, destination *machine) {
	for next := range queue {
		time.Sleep(time.Until(next.dueTime))
		destination.incoming <- next
	}
}

func (m *machine) deliverPackets() {
	var idleTime time.Time
	for next := range m.incoming {
		idleTime = m.passQueue(idleTime, next.dueTime, len(next.data))
		time.Sleep(time.Until(idleTime))
		_, _ = m.device.Write(next.data) // A device that is down loses the packet.
	}
}

func (m *machine) forwardPackets(machines []*machine) {
	queues := make([]chan packet, len(machines))
	for index, destination := range machines {
		queues[index] = make(chan packet, queueLength)
		go delayPackets(queues[index], destination)
	}
	var idleTime time.Time
	for buffer := make([]byte, 1<<16); ; {
		size, err := m.device.Read(buffer)
		if err != nil {
			log.Fatalf("reading %s: %v", m.device.Name(), err)
		}
		if index := int(buffer[destinationOffset]) - 1; buffer[0]>>4 == 4 && index >= 0 && index < len(queues) {
			idleTime = m.passQueue(idleTime, time.Now(), size)
			queues[index] <- packet{slices.Clone(buffer[:size]), idleTime.Add(time.Duration(m.DelaysMS[index] * float64(time.Millisecond)))}
		}
	}
}

func main() {
	var machines []*machine
	if err := json.NewDecoder(os.Stdin).Decode(&machines); err != nil {
		log.Fatalf("reading the machines: %v", err)
	}
	for index, m := range machines {
		m.device, m.incoming = createDevice(fmt.Sprintf("link%d", index)), make(chan packet, queueLength)
	}
	for _, m := range machines {
		go m.forwardPackets(machines)
		go m.deliverPackets()
	}
	select {}
}
