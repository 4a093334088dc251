//go:build !linux

package transport

func selectCongestionControl(uintptr) {}

func raisePriority(uintptr) {}
