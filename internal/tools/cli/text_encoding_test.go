package cli

import (
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

func TestConfigurationAndGenesisMayHaveAByteOrderMark(t *testing.T) {
	f := newFixture(t)
	configuration := f.requireOutput([]string{"config", "checker"})
	for _, fileEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		writeEncoded := func(name string, text []byte) string {
			content, err := fileEncoding.NewEncoder().Bytes(text)
			f.requireSuccess(err)
			return f.writeFile(name, content)
		}
		f.requireOutput(buildArguments("config checker --config", nil, writeEncoded("config.toml", []byte(configuration))))
		f.requireOutput(buildArguments("wallet balance --test-account 0", f.walletFlags, "--genesis", writeEncoded("saved.json", f.readFile(genesis.FileName))))
	}
}
