package main

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

var isArm64 = flag.Bool("arm64", false, "cross-compile with aarch64-linux-gnu-gcc, and run the caller under qemu-aarch64")

type vectorCase struct {
	Type, Value string
	Data        []byte
}

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func TestCProgramVerifiesAReceiptAndSurvivesBadArguments(t *testing.T) {
	var file struct {
		ChainID      protocol.Hash `json:"chain_id"`
		LightGenesis string        `json:"light_genesis"`
		Cases        []vectorCase  `json:"cases"`
	}
	data, err := os.ReadFile("../../../protocol/testdata/vectors.json")
	if err := errors.Join(err, json.Unmarshal(data, &file)); err != nil {
		t.Fatal(err)
	}
	receipt := file.Cases[slices.IndexFunc(file.Cases, func(test vectorCase) bool {
		return test.Type == "receipt" && strings.HasSuffix(test.Value, " executed")
	})]
	directory, compiler := t.TempDir(), "cc"
	archive, program := filepath.Join(directory, "libbucketchain.a"), filepath.Join(directory, "caller")
	command := []string{program}
	if *isArm64 {
		compiler, command = "aarch64-linux-gnu-gcc", []string{"qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", program}
		t.Setenv("GOARCH", "arm64")
		t.Setenv("CGO_ENABLED", "1")
		t.Setenv("CC", compiler)
	}
	for _, content := range [][]byte{file.ChainID[:], []byte(file.LightGenesis), receipt.Data} {
		path := filepath.Join(t.TempDir(), "input")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		command = append(command, path)
	}
	runCommand(t, "go", "build", "-tags=nohashtree", "-buildmode=c-archive", "-o", archive, ".")
	runCommand(t, compiler, "-Wall", "-Werror", "-o", program, "testdata/caller.c", archive, "-lpthread")
	expected := "0\n0 " + strings.TrimSuffix(receipt.Value, " executed") + "01\n1 invalid_encoding\n1 invalid_encoding\n" +
		strings.Repeat("1 invalid_argument\n", 3) + "1 invalid_proof\n0 \n1 invalid_argument\n"
	if output := runCommand(t, command...); output != expected {
		t.Errorf("output is\n%s\nexpected\n%s", output, expected)
	}
}
