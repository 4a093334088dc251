//go:build linux

// Command wide-area reflects the IPv4 packets of a TUN device after a delay. See README.md.
package main

import (
	"flag"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const queueCount, maxQueuedCount = 8, 1 << 16

type packet struct {
	data    []byte
	dueTime time.Time
}

func main() {
	device := flag.String("device", "tun0", "an existing TUN device with multiple queues")
	delay := flag.Duration("delay", 40*time.Millisecond, "one-way delay")
	loss := flag.Float64("loss", 0, "fraction of the packets that is dropped")
	flag.Parse()
	for range queueCount {
		queue, err := openQueue(*device)
		if err != nil {
			log.Fatalf("opening %s: %v", *device, err)
		}
		packets := make(chan packet, maxQueuedCount)
		go readPackets(queue, *delay, *loss, packets)
		go writePackets(queue, packets)
	}
	select {}
}

func openQueue(device string) (*os.File, error) {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), device), unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// readPackets swaps each packet's addresses, which changes no checksum.
func readPackets(queue *os.File, delay time.Duration, loss float64, packets chan<- packet) {
	buffer := make([]byte, 1<<16)
	for {
		size, err := queue.Read(buffer)
		if err != nil {
			log.Fatal(err)
		}
		if buffer[0]>>4 == 4 && rand.Float64() >= loss {
			data := append([]byte(nil), buffer[:size]...)
			copy(data[12:16], buffer[16:20])
			copy(data[16:20], buffer[12:16])
			packets <- packet{data, time.Now().Add(delay)}
		}
	}
}

func writePackets(queue *os.File, packets <-chan packet) {
	for next := range packets {
		time.Sleep(time.Until(next.dueTime))
		if _, err := queue.Write(next.data); err != nil {
			log.Fatal(err)
		}
	}
}
