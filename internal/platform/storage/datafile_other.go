//go:build !linux

package storage

import "os"

type dataFile struct{ *os.File }
