package protocol

// Bitmap is a set of indexes. Index i is bit i%8, counted from the least significant, of byte i/8.
type Bitmap []byte

// NewBitmap returns an empty set over size indexes.
func NewBitmap(size int) Bitmap { return make(Bitmap, (size+7)/8) }

// Set adds index.
func (b Bitmap) Set(index uint32) { b[index/8] |= 1 << (index % 8) }

// Has reports whether index is in the set.
func (b Bitmap) Has(index uint32) bool { return int(index/8) < len(b) && b[index/8]>>(index%8)&1 == 1 }

// Indexes returns the members in ascending order.
func (b Bitmap) Indexes() []uint32 {
	indexes := make([]uint32, 0, 8*len(b))
	for index := range uint32(8 * len(b)) {
		if b.Has(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listMembers returns the members if the bitmap is canonical for size indexes.
func (b Bitmap) listMembers(size int) ([]uint32, error) {
	if len(b) != (size+7)/8 || size%8 != 0 && b[len(b)-1]>>(size%8) != 0 {
		return nil, newInvalidError("bitmap of %d bytes is not canonical for %d indexes", len(b), size)
	}
	return b.Indexes(), nil
}

// checkQuorum returns the members if the bitmap is canonical for size indexes and holds a quorum of them.
func (b Bitmap) checkQuorum(size int) ([]uint32, error) {
	indexes, err := b.listMembers(size)
	if err != nil {
		return nil, err
	}
	if len(indexes) < Quorum(size) {
		return nil, newInvalidError("%d of %d checkers signed, quorum is %d", len(indexes), size, Quorum(size))
	}
	return indexes, nil
}

func (b *Bitmap) transcode(c *codec) { c.codeBytes((*[]byte)(b), MaxCheckerCount/8) }
