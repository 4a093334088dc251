//go:build !purego

package protocol

import (
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

const portableChildVariable = "BUCKETCHAIN_TEST_EXPECTS_PORTABLE"

// runPortableChild runs the calling test in a child process, which must verify a batch without any AVX-512 kernel.
func runPortableChild(t *testing.T, godebug string, launcher ...string) {
	if os.Getenv(portableChildVariable) != "" {
		if fastestVerifier != portableVerifier || multihash.HasVectorKernels {
			t.Fatal("an AVX-512 kernel is selected, expected none")
		}
		if validCount := checkBatch(t, signBatch(20)); validCount != 20 {
			t.Fatalf("%d of 20 signatures are valid, expected all", validCount)
		}
		return
	}
	arguments := append(launcher, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), portableChildVariable+"=1", "GODEBUG="+godebug)
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") || strings.Contains(string(output), "GODEBUG") {
		t.Fatalf("the child's error is %v, with the output %s", err, output)
	}
}

func TestEnvironmentForcesThePortableVerifier(t *testing.T) { runPortableChild(t, "cpu.avx512f=off") }

func TestProcessorWithoutAVX512UsesThePortableVerifier(t *testing.T) {
	emulator, err := exec.LookPath("qemu-x86_64")
	if err != nil || hasRaceDetector() {
		t.Skip("the test needs qemu-x86_64, of the package qemu-user, which cannot map the race detector's memory")
	}
	runPortableChild(t, "", emulator, "-cpu", "Broadwell")
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
