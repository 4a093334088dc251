package storage

import "io"

// FileSystem is one flat directory. Directory implements it on disk, and MemoryFileSystem in the simulator.
type FileSystem interface {
	// ReadFile returns the file's content. The error wraps fs.ErrNotExist if the file does not exist.
	ReadFile(name string) ([]byte, error)
	// OpenFile creates the file if needed, truncates it to size bytes and opens it for appending.
	OpenFile(name string, size int64) (File, error)
	// Rename atomically replaces newName with oldName.
	Rename(oldName, newName string) error
	// OpenReader opens a file for random reads, which still work after its removal.
	OpenReader(name string) (reader Reader, size int64, err error)
	// ListFiles returns the names in ascending order.
	ListFiles() ([]string, error)
	Remove(name string) error
	// SyncDirectory makes earlier creations, renames and removals durable.
	SyncDirectory() error
}

// Reader is a file that is open for concurrent reads.
type Reader interface {
	io.ReaderAt
	io.Closer
}

// File is a file that is open for appending.
type File interface {
	Write(data []byte) (int, error)
	// WriteAt writes at offset. A crash before the next Sync tears data only if it is not within one sector.
	WriteAt(data []byte, offset int64) (int, error)
	// Sync makes the file's content and size durable.
	Sync() error
	Close() error
}

// replaceFile atomically and durably sets the content of name, and returns the file open for appending.
func replaceFile(fileSystem FileSystem, name string, content []byte) (File, error) {
	temporaryName := name + ".tmp"
	file, err := fileSystem.OpenFile(temporaryName, 0)
	if err != nil {
		return nil, err
	}
	err = writeAndSync(file, content)
	if err == nil {
		err = fileSystem.Rename(temporaryName, name)
	}
	if err == nil {
		err = fileSystem.SyncDirectory()
	}
	if err != nil {
		_ = file.Close() // The earlier error is the cause.
		return nil, err
	}
	return file, nil
}

func writeAndSync(file File, content []byte) error {
	if _, err := file.Write(content); err != nil {
		return err
	}
	return file.Sync()
}
