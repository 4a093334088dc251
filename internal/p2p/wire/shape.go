package wire

import (
	"bytes"
	"encoding"
	"fmt"
	"io"
	"reflect"
)

// The CBOR decoder fills a struct from any map or from null, even if the struct has UnmarshalBinary. A peer could
// thereby bypass the limits of protocol.Decode, and make each byte of a list decode to a whole struct. So Decode first
// checks that the bytes have the shape that Encode gives the message's type.

// shapeChecker returns the bytes after the first CBOR item of data, or an error if that item has another shape.
type shapeChecker func(data []byte) (rest []byte, err error)

// The major types of RFC 8949, and the encoding of null.
const (
	majorUnsigned = 0
	majorNegative = 1
	majorBytes    = 2
	majorText     = 3
	majorArray    = 4
	majorMap      = 5
	majorSimple   = 7
	encodedNull   = 0xf6
)

// newShapeChecker panics on a type that messages cannot hold.
func newShapeChecker(valueType reflect.Type) shapeChecker {
	switch kind := valueType.Kind(); {
	case reflect.PointerTo(valueType).Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()):
		// No value of a protocol type has a shorter encoding than the zero value, and encoding cannot fail.
		shortest, _ := reflect.New(valueType).Interface().(encoding.BinaryMarshaler).MarshalBinary()
		return newByteStringChecker(len(shortest))
	case kind == reflect.Pointer:
		return allowNull(newShapeChecker(valueType.Elem()))
	case kind == reflect.Struct:
		return newStructChecker(valueType)
	case kind == reflect.Slice && valueType.Elem().Kind() == reflect.Uint8:
		return allowNull(newByteStringChecker(0))
	case valueType == reflect.TypeFor[ShardList]():
		return allowNull(newListChecker(newShapeChecker(valueType.Elem()), MaxShardCount))
	case kind == reflect.Slice:
		return allowNull(newListChecker(newShapeChecker(valueType.Elem()), maxListLength))
	case kind == reflect.Array && valueType.Elem().Kind() == reflect.Uint8:
		return func(data []byte) ([]byte, error) { return checkFixedString(data, majorBytes, valueType.Len()) }
	case kind >= reflect.Bool && kind <= reflect.Uint64:
		return checkScalar
	}
	panic(fmt.Sprintf("a message cannot hold the type %s", valueType))
}

// newStructChecker requires every field, in order of declaration. A blank first field marks `cbor:",toarray"`.
func newStructChecker(structType reflect.Type) shapeChecker {
	var names [][]byte
	var checkers []shapeChecker
	major := byte(majorMap)
	for index := range structType.NumField() {
		if field := structType.Field(index); field.Name == "_" {
			major = majorArray
		} else {
			names, checkers = append(names, []byte(field.Name)), append(checkers, newShapeChecker(field.Type))
		}
	}
	return func(data []byte) ([]byte, error) {
		count, data, err := readCount(data, major)
		if err != nil || count != len(checkers) {
			return nil, fmt.Errorf("expected the %d fields of %s", len(checkers), structType.Name())
		}
		for index, checkField := range checkers {
			if name := names[index]; major == majorMap {
				rest, err := checkFixedString(data, majorText, len(name))
				if err != nil || !bytes.HasSuffix(data[:len(data)-len(rest)], name) {
					return nil, fmt.Errorf("expected the field %s", name)
				}
				data = rest
			}
			if data, err = checkField(data); err != nil {
				return nil, fmt.Errorf("%s: %w", names[index], err)
			}
		}
		return data, nil
	}
}

func newListChecker(checkElement shapeChecker, maxCount int) shapeChecker {
	return func(data []byte) ([]byte, error) {
		count, data, err := readCount(data, majorArray)
		if count > maxCount {
			return nil, fmt.Errorf("list has %d elements, maximum is %d", count, maxCount)
		}
		for ; count > 0 && err == nil; count-- {
			data, err = checkElement(data)
		}
		return data, err
	}
}

func allowNull(checkValue shapeChecker) shapeChecker {
	return func(data []byte) ([]byte, error) {
		if len(data) > 0 && data[0] == encodedNull {
			return data[1:], nil
		}
		return checkValue(data)
	}
}

// checkScalar leaves the type and the range of the value to the decoder.
func checkScalar(data []byte) ([]byte, error) {
	major, _, rest, err := readHead(data)
	if err == nil && major != majorUnsigned && major != majorNegative && major != majorSimple {
		return nil, fmt.Errorf("major type is %d, expected an integer or a boolean", major)
	}
	return rest, err
}

func newByteStringChecker(minSize int) shapeChecker {
	return func(data []byte) ([]byte, error) {
		size, rest, err := readCount(data, majorBytes)
		if err == nil && size < minSize {
			return nil, fmt.Errorf("string has %d bytes, expected at least %d", size, minSize)
		}
		return rest[size:], err
	}
}

func checkFixedString(data []byte, major byte, expectedSize int) ([]byte, error) {
	size, rest, err := readCount(data, major)
	if err == nil && size != expectedSize {
		return nil, fmt.Errorf("string has %d bytes, expected %d", size, expectedSize)
	}
	return rest[size:], err
}

// readCount reads the head of a string, array or map. count is at most len(rest), and is 0 after an error.
func readCount(data []byte, expectedMajor byte) (count int, rest []byte, err error) {
	major, argument, rest, err := readHead(data)
	switch {
	case err != nil:
		return 0, nil, err
	case major != expectedMajor:
		return 0, nil, fmt.Errorf("major type is %d, expected %d", major, expectedMajor)
	case argument > uint64(len(rest)):
		return 0, nil, io.ErrUnexpectedEOF
	}
	return int(argument), rest, nil
}

// readHead reads an initial byte and its argument. The decoder rejects indefinite lengths and reserved values.
func readHead(data []byte) (major byte, argument uint64, rest []byte, err error) {
	const firstLongForm = 24
	if len(data) == 0 {
		return 0, 0, nil, io.ErrUnexpectedEOF
	}
	major, information, rest := data[0]>>5, data[0]&0x1f, data[1:]
	if information < firstLongForm {
		return major, uint64(information), rest, nil
	}
	size := 1 << (information - firstLongForm)
	if size > len(rest) {
		return 0, 0, nil, io.ErrUnexpectedEOF
	}
	for _, digit := range rest[:size] {
		argument = argument<<8 | uint64(digit)
	}
	return major, argument, rest[size:], nil
}
