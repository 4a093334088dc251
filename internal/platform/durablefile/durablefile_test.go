package durablefile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type failingContent struct{}

func (failingContent) WriteTo(writer io.Writer) (int64, error) {
	count, _ := io.WriteString(writer, "partial")
	return int64(count), io.ErrShortWrite
}

func TestFailedWriteKeepsTheFileAndLeavesNoOther(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "outer", "inner")
	path := filepath.Join(directory, "key")
	if err := errors.Join(CreateDirectory(directory, 0o700), CreateDirectory(directory, 0o700), Create(path, Private, strings.NewReader("first"))); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, Private, strings.NewReader("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second Create gave %v", err)
	}
	if err := Replace(path, Private, failingContent{}); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("the failing Replace gave %v", err)
	}
	for _, invalid := range []string{"", path, filepath.Join(path, "child")} {
		if CreateDirectory(invalid, 0o700) == nil {
			t.Errorf("CreateDirectory accepted %q", invalid)
		}
	}
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || string(content) != "first" {
		t.Errorf("the directory has %v, and the file %q", entries, content)
	}
}
