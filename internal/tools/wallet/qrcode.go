package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io"
	"io/fs"
	"os"

	"github.com/boombuler/barcode/qr"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

const (
	// quietZoneSize is the light margin, in modules, that scanners need.
	quietZoneSize = 4
	// moduleSize is the side of a module in an image file, in pixels.
	moduleSize = 8
)

// QRCode is a QR code with its quiet zone.
type QRCode struct{ symbol image.Image }

// NewQRCode encodes text with error correction level M.
func NewQRCode(text string) (QRCode, error) {
	symbol, err := qr.Encode(text, qr.M, qr.Auto)
	return QRCode{symbol}, err
}

func (c QRCode) getSize() int { return c.symbol.Bounds().Dx() + 2*quietZoneSize }

// getModule returns 1 for a dark module, and 0 for a light one.
func (c QRCode) getModule(x, y int) uint8 {
	if point := image.Pt(x-quietZoneSize, y-quietZoneSize); point.In(c.symbol.Bounds()) && c.symbol.At(point.X, point.Y) == color.Black {
		return 1
	}
	return 0
}

// WriteText draws the code in black on white, whatever the terminal's colors, with two rows of modules a line.
func (c QRCode) WriteText(writer io.Writer) {
	for y := 0; y < c.getSize(); y += 2 {
		line := make([]rune, c.getSize())
		for x := range line {
			line[x] = []rune(" ▄▀█")[2*c.getModule(x, y)+c.getModule(x, y+1)]
		}
		fmt.Fprintf(writer, "\x1b[30;107m%s\x1b[0m\n", string(line))
	}
}

// SavePNG writes the code to path. It replaces only a PNG file, so that a mistyped path destroys no key.
func (c QRCode) SavePNG(path string) error {
	if content, err := os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(content) > 0 && !bytes.HasPrefix(content, []byte("\x89PNG")) {
		return fmt.Errorf("%s exists and is not a PNG image; pass another --qr", path)
	}
	size := c.getSize() * moduleSize
	picture := image.NewPaletted(image.Rect(0, 0, size, size), color.Palette{color.White, color.Black})
	for index := range picture.Pix {
		picture.Pix[index] = c.getModule(index%size/moduleSize, index/size/moduleSize)
	}
	var encoded bytes.Buffer
	if err := png.Encode(&encoded, picture); err != nil {
		return err
	}
	return durablefile.Replace(path, durablefile.Public, &encoded)
}
