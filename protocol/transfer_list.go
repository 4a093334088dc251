package protocol

import (
	"math"
	"slices"
)

// TransferList is a list of transfers that encodes as one value: a count, then each transfer.
type TransferList []Transfer

func (l *TransferList) transcode(c *codec) {
	codeList(c, (*[]Transfer)(l), math.MaxInt32, MinTransferSize, (*Transfer).transcode)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l *TransferList) MarshalBinary() ([]byte, error) { return l.AppendBinary(nil) }

// AppendBinary implements encoding.BinaryAppender, in one allocation.
func (l *TransferList) AppendBinary(data []byte) ([]byte, error) {
	size := 4
	for index := range *l {
		size += (*l)[index].Size()
	}
	c := codec{data: slices.Grow(data, size)}
	l.transcode(&c)
	return c.data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *TransferList) UnmarshalBinary(data []byte) error { return Decode(data, l) }
