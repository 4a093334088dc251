package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

// Encodable is a type with a canonical encoding. Its one transcode method serves both directions,
// so that the encoder and the decoder cannot disagree.
type Encodable interface {
	transcode(c *codec)
}

// Encode returns the canonical bytes of value. It does not modify value.
func Encode(value Encodable) []byte {
	e := getEncoder()
	defer e.release()
	value.transcode(&e.codec)
	if len(e.data) > len(e.buffer) {
		return e.data
	}
	return append([]byte{}, e.data...)
}

// hashEncoded returns hashTagged(tag, Encode(value)).
func hashEncoded(tag hashTag, value Encodable) Hash {
	e := getEncoder()
	defer e.release()
	value.transcode(&e.codec)
	return hashTagged(tag, e.data)
}

// encoder is a codec whose data is in a reused buffer until it outgrows that.
type encoder struct {
	codec
	buffer [32 << 10]byte
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

func getEncoder() *encoder {
	e := encoderPool.Get().(*encoder)
	e.data = e.buffer[:0]
	return e
}

func (e *encoder) release() {
	e.data = nil
	encoderPool.Put(e)
}

// Decode parses exactly one canonical encoding into a zero value. value does not alias data.
func Decode(data []byte, value Encodable) error {
	return decode(&codec{data: data, isDecoding: true}, value)
}

// DecodeAliased is Decode without the copies of byte slices, such as a payload. data must not change afterwards.
func DecodeAliased(data []byte, value Encodable) error {
	return decode(&codec{data: data, isDecoding: true, isAliasing: true}, value)
}

func decode(c *codec, value Encodable) error {
	value.transcode(c)
	if c.err == nil && len(c.data) > 0 {
		c.fail("%d trailing bytes", len(c.data))
	}
	if c.err != nil {
		return fmt.Errorf("decoding %T: %w", value, c.err)
	}
	return nil
}

// codec appends to data when encoding and consumes data when decoding. Integers are big-endian.
// When encoding it only reads through its pointer arguments, so shared values may be encoded concurrently.
type codec struct {
	data       []byte
	isDecoding bool
	// isAliasing makes decoded byte slices refer to data instead of copies.
	isAliasing bool
	err        error
}

// fail records the first decoding error and discards the remaining input.
func (c *codec) fail(format string, arguments ...any) {
	if c.isDecoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.data = nil
	}
}

// consume returns the next size bytes, or nil after an error.
func (c *codec) consume(size int) []byte {
	if size > len(c.data) {
		c.fail("a field of %d bytes exceeds the remaining %d", size, len(c.data))
		return nil
	}
	field := c.data[:size]
	c.data = c.data[size:]
	return field
}

func (c *codec) codeFixed(field []byte) {
	if c.isDecoding {
		copy(field, c.consume(len(field)))
	} else {
		c.data = append(c.data, field...)
	}
}

func (c *codec) codeUint8(value *uint8) {
	if !c.isDecoding {
		c.data = append(c.data, *value)
	} else if field := c.consume(1); field != nil {
		*value = field[0]
	}
}

func (c *codec) codeUint32(value *uint32) {
	if !c.isDecoding {
		c.data = binary.BigEndian.AppendUint32(c.data, *value)
	} else if field := c.consume(4); field != nil {
		*value = binary.BigEndian.Uint32(field)
	}
}

func (c *codec) codeUint64(value *uint64) {
	if !c.isDecoding {
		c.data = binary.BigEndian.AppendUint64(c.data, *value)
	} else if field := c.consume(8); field != nil {
		*value = binary.BigEndian.Uint64(field)
	}
}

func (c *codec) codeBool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	c.codeUint8(&encoded)
	if encoded > 1 {
		c.fail("boolean is %d, expected 0 or 1", encoded)
	}
	if c.isDecoding {
		*value = encoded == 1
	}
}

// codeCount transcodes a length prefix. A decoded count is at most limit, and its elements of at least
// minimumSize bytes fit in the remaining input, which bounds allocation by the input size.
func (c *codec) codeCount(count, limit, minimumSize int) int {
	encoded := uint32(count)
	c.codeUint32(&encoded)
	if !c.isDecoding {
		return count
	}
	if maximum := min(limit, len(c.data)/minimumSize); c.err != nil || uint64(encoded) > uint64(maximum) {
		c.fail("count %d exceeds the maximum of %d", encoded, maximum)
		return 0
	}
	return int(encoded)
}

func (c *codec) codeBytes(value *[]byte, limit int) {
	size := c.codeCount(len(*value), limit, 1)
	if !c.isDecoding {
		c.data = append(c.data, *value...)
	} else if c.isAliasing && size > 0 {
		*value = slices.Clip(c.consume(size))
	} else {
		*value = append([]byte(nil), c.consume(size)...)
	}
}

func (c *codec) codeString(value *string, limit int) {
	size := c.codeCount(len(*value), limit, 1)
	if c.isDecoding {
		*value = string(c.consume(size))
	} else {
		c.data = append(c.data, *value...)
	}
}

// codeList transcodes a count and that many elements.
func codeList[T any](c *codec, list *[]T, limit, minimumSize int, codeElement func(*T, *codec)) {
	count := c.codeCount(len(*list), limit, minimumSize)
	if c.isDecoding {
		*list = slices.Grow([]T(nil), count)[:count]
	}
	for index := 0; index < count && c.err == nil; index++ {
		codeElement(&(*list)[index], c)
	}
}

// codeOptional transcodes a boolean, then the value unless it is nil.
func codeOptional[T any](c *codec, value **T, codeValue func(*T, *codec)) {
	isPresent := *value != nil
	c.codeBool(&isPresent)
	if c.isDecoding {
		if *value = nil; isPresent {
			*value = new(T)
		}
	}
	if isPresent {
		codeValue(*value, c)
	}
}

func (h *Hash) transcode(c *codec) { c.codeFixed(h[:]) }

func (c *codec) codeHashes(hashes *[]Hash, limit int) {
	codeList(c, hashes, limit, len(Hash{}), (*Hash).transcode)
}
