package main

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHostWithABlockedLogVotesAndStops(t *testing.T) {
	network, manifest := startDevnet(t, t.TempDir(), slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1"))...)
	producer, host := manifest.Nodes[0], manifest.Nodes[1]
	number := waitForNumber(t, producer.APIURL, 1)
	stopDevnet(t, network, manifest)
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	defer writer.Close()
	requireSuccess(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := writer.Write(bytes.Repeat([]byte{'\n'}, 4<<20)); !os.IsTimeout(err) {
		t.Fatalf("filling the pipe gave the error %v, expected a timeout", err)
	}
	command := exec.Command("sh", append([]string{"-c", `exec "$@" 2>&3`, "sh", binaryPath}, host.Command[1:]...)...)
	command.ExtraFiles = []*os.File{writer}
	hostProcess := startCommand(t, command)
	startBinary(t, producer.Command[1:]...)
	waitForNumber(t, producer.APIURL, number+10)
	hostProcess.terminate(t)
}
