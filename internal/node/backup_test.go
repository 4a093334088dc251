package node

import (
	"net"
	"os"
	"path/filepath"
	"testing"
)

func TestRequestToAPausedNodeTimesOut(t *testing.T) {
	timeout := backupTransport.ResponseHeaderTimeout
	defer func() { backupTransport.ResponseHeaderTimeout = timeout }()
	backupTransport.ResponseHeaderTimeout /= 1000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, backupURLFileName), []byte("http://"+listener.Addr().String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := requestExportedBlock(t.Context(), directory, 1); !os.IsTimeout(err) {
		t.Errorf("error is %v, expected a timeout", err)
	}
}
