package bls

import (
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// The test binary runs on an emulated Ivy Bridge, which has no ADX.
func TestProcessorWithoutADXGetsTheCauseAndTheBuildFlag(t *testing.T) {
	emulator, err := exec.LookPath("qemu-x86_64")
	if err != nil {
		t.Skip("qemu-x86_64, of the package qemu-user, is not installed")
	}
	info, _ := debug.ReadBuildInfo()
	if info != nil && slices.ContainsFunc(info.Settings, func(setting debug.BuildSetting) bool { return strings.Contains(setting.Value, "__BLST_PORTABLE__") }) {
		t.Skip("a portable build needs no ADX")
	}
	command := exec.CommandContext(t.Context(), emulator, "-cpu", "IvyBridge", os.Args[0], "-test.run=^$")
	output, _ := command.CombinedOutput()
	if exitCode := command.ProcessState.ExitCode(); exitCode != 1 || !strings.Contains(string(output), "lacks the ADX instructions") || !strings.Contains(string(output), "-D__BLST_PORTABLE__") {
		t.Fatalf("exit code is %d, expected 1, with the output %s", exitCode, output)
	}
}
