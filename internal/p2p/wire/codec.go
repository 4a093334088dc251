package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

// Message is a pointer to a registered struct. Its encoding is a type byte, then its fields in CBOR.
type Message any

// Priority selects the queue of a message type.
type Priority uint8

const (
	// Urgent messages overtake Bulk messages.
	Urgent Priority = iota
	// Bulk is for messages that can be large.
	Bulk
)

// ErrMalformed reports bytes that are not a message.
var ErrMalformed = errors.New("malformed peer message")

// ErrUnknownType wraps ErrMalformed. A later release may add message types, so a node skips such a message.
var ErrUnknownType = fmt.Errorf("%w: unknown type", ErrMalformed)

const maxListLength = 1 << 18

// minLongListLength is the count of transfers from which the size of their byte string always takes 4 bytes.
const minLongListLength = 1<<16/protocol.MinTransferSize + 1

type messageType struct {
	code       byte
	priority   Priority
	maxSize    int
	structType reflect.Type
	checkShape shapeChecker
}

var (
	typesByCode   = map[byte]*messageType{}
	typesByStruct = map[reflect.Type]*messageType{}
	decodeMode    = newDecodeMode()
	encodeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

func newDecodeMode() cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: maxListLength, MaxNestedLevels: 8, IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// register assigns a type byte and an encoded size limit to the message struct T.
func register[T any](code byte, priority Priority, maxSize int) {
	if typesByCode[code] != nil {
		panic(fmt.Sprintf("message code %d is registered twice", code))
	}
	entry := &messageType{code: code, priority: priority, maxSize: maxSize, structType: reflect.TypeFor[T]()}
	entry.checkShape = newShapeChecker(entry.structType)
	typesByCode[code], typesByStruct[reflect.TypeFor[*T]()] = entry, entry
}

// ListMessageTypes returns every registered struct type, in order of type byte.
func ListMessageTypes() []reflect.Type {
	var types []reflect.Type
	for _, code := range slices.Sorted(maps.Keys(typesByCode)) {
		types = append(types, typesByCode[code].structType)
	}
	return types
}

// GetTypeName returns the name of the struct with a registered type byte.
func GetTypeName(code byte) string { return typesByCode[code].structType.Name() }

// GetPriority returns the priority of the message's type.
func GetPriority(message Message) Priority { return typesByStruct[reflect.TypeOf(message)].priority }

// GetCode returns the first byte of the encoding of the message's type. message may be a nil pointer.
func GetCode(message Message) byte { return typesByStruct[reflect.TypeOf(message)].code }

// Encode returns the bytes of message. It panics if the type is not registered.
func Encode(message Message) []byte { return AppendEncoded(nil, message) }

// AppendEncoded is Encode after a copy of prefix.
func AppendEncoded(prefix []byte, message Message) []byte {
	value := reflect.ValueOf(message).Elem()
	if value.NumField() == 0 {
		return appendFields(prefix, message)
	}
	lastIndex := value.NumField() - 1
	if last := value.Field(lastIndex); last.Type() != reflect.TypeFor[protocol.TransferList]() || last.Len() < minLongListLength {
		return appendFields(prefix, message)
	}
	// The library would copy a block's transfers three times. They are a byte string at the end, so they can replace an empty list.
	const emptyListSize, byteStringHead = 5, 0x5a
	outline, transfers := reflect.New(value.Type()), value.Field(lastIndex).Interface().(protocol.TransferList)
	outline.Elem().Set(value)
	outline.Elem().Field(lastIndex).SetZero()
	data := appendFields(prefix, outline.Interface())
	start := len(data)
	data[start-emptyListSize] = byteStringHead
	data, _ = transfers.AppendBinary(data) // Encoding cannot fail.
	binary.BigEndian.PutUint32(data[start-4:], uint32(len(data)-start))
	return data
}

func appendFields(prefix []byte, message Message) []byte {
	buffer := encodeBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	buffer.Write(prefix)
	buffer.WriteByte(typesByStruct[reflect.TypeOf(message)].code)
	if err := cbor.MarshalToBuffer(message, buffer); err != nil {
		panic(fmt.Sprintf("encoding %T: %v", message, err))
	}
	if buffer.Cap() > mediumMessageSize {
		return buffer.Bytes()
	}
	defer encodeBuffers.Put(buffer)
	return bytes.Clone(buffer.Bytes())
}

// Decode parses one message, which does not alias data.
// Every protocol value in it has passed protocol.Decode. Pointer fields may be nil.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: it is empty", ErrMalformed)
	}
	entry := typesByCode[data[0]]
	if entry == nil {
		return nil, ErrUnknownType
	}
	if len(data) > entry.maxSize {
		return nil, fmt.Errorf("%w: %s has %d bytes, maximum is %d", ErrMalformed, entry.structType.Name(), len(data), entry.maxSize)
	}
	if _, err := entry.checkShape(data[1:]); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrMalformed, entry.structType.Name(), err)
	}
	message := reflect.New(entry.structType).Interface()
	if err := decodeMode.Unmarshal(data[1:], message); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrMalformed, entry.structType.Name(), err)
	}
	return message, nil
}
