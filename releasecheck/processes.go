package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// process is one node of devnet.json. Its methods signal only that node's pid, or a process that they started.
type process struct {
	Name, Role    string
	IsLeaf        bool `json:"leaf"`
	PID           int
	Command       []string
	DataDirectory string `json:"data_directory"`
	APIURL        string `json:"api_url"`
	LogFile       string `json:"log_file"`
	isRestarted   bool
	// controlAddress is set by startChaosNodes.
	controlAddress string
}

type devnet struct {
	Genesis string
	Nodes   []*process
}

func loadDevnet(directory string) (*devnet, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
	if err != nil {
		return nil, err
	}
	d := &devnet{}
	if err := json.Unmarshal(data, d); err != nil {
		return nil, fmt.Errorf("parse devnet.json: %w", err)
	}
	for _, p := range d.Nodes {
		if !strings.HasPrefix(filepath.Clean(p.DataDirectory), directory+string(filepath.Separator)) {
			return nil, fmt.Errorf("data_directory %s of %s is outside %s", p.DataDirectory, p.Name, directory)
		}
		if err := p.sendSignal(0); err != nil {
			return nil, err
		}
	}
	return d, nil
}

func (d *devnet) listProcesses(isMatch func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(p *process) bool { return !isMatch(p) })
}

// sendSignal refuses a pid that no longer runs the node's command.
func (p *process) sendSignal(signal syscall.Signal) error {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
	if err != nil || string(commandLine) != strings.Join(p.Command, "\x00")+"\x00" {
		return fmt.Errorf("%s is not running as pid %d", p.Name, p.PID)
	}
	return syscall.Kill(p.PID, signal)
}

func (p *process) waitForExit() error {
	if !waitUntil(context.Background(), 30*time.Second, func() bool { return syscall.Kill(p.PID, 0) != nil }) {
		return fmt.Errorf("%s, pid %d, has not exited after 30 s", p.Name, p.PID)
	}
	return nil
}

func (p *process) startCommand() error {
	log, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.PID, p.isRestarted = command.Process.Pid, true
	go func() { _ = command.Wait() }() // An unexpected exit shows as a node that is not ready.
	return nil
}

func applyToAll(processes []*process, apply func(*process) error) (err error) {
	for _, p := range processes {
		err = errors.Join(err, apply(p))
	}
	return err
}

func signalAll(processes []*process, signal syscall.Signal) error {
	return applyToAll(processes, func(p *process) error { return p.sendSignal(signal) })
}

func killProcesses(processes []*process) error {
	return errors.Join(signalAll(processes, syscall.SIGKILL), applyToAll(processes, (*process).waitForExit))
}

// stopRestarted ends every process that startCommand started.
func (d *devnet) stopRestarted() {
	for _, p := range d.Nodes {
		if p.isRestarted && p.sendSignal(syscall.SIGKILL) == nil {
			_ = p.waitForExit() // SIGKILL has no stronger alternative.
		}
	}
}
