//go:build !purego

package protocol

import (
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/internal/ed25519vector"
	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

const childVariable = "BUCKETCHAIN_TEST_IS_CHILD"

// runChild runs the calling test in a child process, which must verify a batch with expected and without any AVX-512 kernel.
func runChild(t *testing.T, expected *batchVerifier, godebug string, launcher ...string) {
	if os.Getenv(childVariable) != "" {
		if fastestVerifier != expected || multihash.HasVectorKernels || ed25519vector.HasIFMA {
			t.Fatalf("the verifier is portable=%t with AVX-512=%t, expected portable=%t without it", fastestVerifier == portableVerifier, multihash.HasVectorKernels, expected == portableVerifier)
		}
		if validCount := checkBatch(t, signBatch(20)); validCount != 20 {
			t.Fatalf("%d of 20 signatures are valid, expected all", validCount)
		}
		return
	}
	arguments := append(launcher, os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), childVariable+"=1", "GODEBUG="+godebug)
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") || strings.Contains(string(output), "GODEBUG") {
		t.Fatalf("the child's error is %v, with the output %s", err, output)
	}
}

func runEmulatedChild(t *testing.T, expected *batchVerifier, processor string) {
	emulator, err := exec.LookPath("qemu-x86_64")
	if err != nil || hasRaceDetector() {
		t.Skip("the test needs qemu-x86_64, of the package qemu-user, which cannot map the race detector's memory")
	}
	runChild(t, expected, "", emulator, "-cpu", processor)
}

func TestEnvironmentForcesThePortableVerifier(t *testing.T) {
	runChild(t, portableVerifier, "cpu.avx512f=off,cpu.avx2=off")
}

func TestProcessorWithoutAVX512UsesTheAVX2Kernels(t *testing.T) {
	runEmulatedChild(t, vectorVerifier, "Broadwell")
}

func TestProcessorWithoutAVX2UsesThePortableVerifier(t *testing.T) {
	runEmulatedChild(t, portableVerifier, "Broadwell,-avx2")
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
