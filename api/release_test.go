package api_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/sitarapay/bucketchain/api"
)

func TestNpmPackageHasTheRelease(t *testing.T) {
	var manifest struct{ Version string }
	content, err := os.ReadFile("../sdk/typescript/package.json")
	if err := errors.Join(err, json.Unmarshal(content, &manifest)); err != nil || manifest.Version != api.Release {
		t.Errorf("package.json has version %q and error %v, expected %q", manifest.Version, err, api.Release)
	}
}
