package wallet

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxPreparedFileSize is far above the 1 KB of a payment with an ordinary idempotency key.
const maxPreparedFileSize = 1 << 20

// ReadPreparedFile returns the payment in the file at path, or in stdin if path is "-".
func ReadPreparedFile(path string, stdin io.Reader) (*client.PreparedPayment, error) {
	input := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, maxPreparedFileSize+1))
	if err == nil && len(content) > maxPreparedFileSize {
		err = fmt.Errorf("it has over %d bytes", maxPreparedFileSize)
	}
	var prepared client.PreparedPayment
	if err == nil {
		err = json.Unmarshal(durablefile.DecodeText(content), &prepared)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not an intact file of 'wallet build' or 'wallet sign': %w", path, err)
	}
	return &prepared, nil
}

// CheckPreparedPath returns an error if path holds anything but a prepared payment, so that a mistyped path destroys no key.
func CheckPreparedPath(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		if _, err := ReadPreparedFile(path, &bytes.Buffer{}); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s exists and is not a prepared payment; pass another --out", path)
}

// PreparedView is the printed form of a prepared payment. Every field comes from the bytes that the signature covers.
type PreparedView struct {
	ID             protocol.Hash `json:"id"`
	IdempotencyKey string        `json:"idempotency_key"`
	ChainID        protocol.Hash `json:"chain_id"`
	Sender         string        `json:"sender"`
	Recipient      string        `json:"recipient"`
	Amount         uint64        `json:"amount,string"`
	Fee            uint64        `json:"fee,string"`
	Sponsor        string        `json:"sponsor,omitempty"`
	Nonce          uint64        `json:"nonce,string"`
	Expiry         uint64        `json:"expiry,string"`
	Memo           string        `json:"memo"`
	IsSigned       bool          `json:"signed"`
	// The node and checker keys are set for a deposit.
	NodeKey    protocol.PublicKey `json:"node_key,omitzero"`
	CheckerKey protocol.BLSKey    `json:"checker_key,omitzero"`
	// chain is nil if no genesis is given.
	chain *protocol.Chain
	// IsOffline states that chain has only its genesis, whose unit a later configuration may have replaced.
	IsOffline bool `json:"-"`
}

// NewPreparedView returns the view of prepared. chain, which may be nil, names it and its unit.
func NewPreparedView(prepared *client.PreparedPayment, chain *protocol.Chain) *PreparedView {
	transfer := &prepared.Transfer
	memo, _ := protocol.SplitMemo(transfer.Memo)
	deposit, _ := transfer.GetDeposit()
	return &PreparedView{
		ID: transfer.ComputeID(prepared.ChainID), IdempotencyKey: prepared.IdempotencyKey, ChainID: prepared.ChainID, Sender: transfer.Sender.Address().String(),
		Recipient: transfer.Recipient.String(), Amount: transfer.Amount, Fee: transfer.Fee, Sponsor: formatSponsor(transfer), Nonce: transfer.Nonce, Expiry: transfer.Expiry,
		Memo: memo, IsSigned: prepared.IsSigned(), NodeKey: deposit.NodeKey, CheckerKey: deposit.CheckerKey, chain: chain,
	}
}

// WriteText quotes the memo and the order, and prints them first, so that no text of theirs can follow or hide the true terms.
func (v *PreparedView) WriteText(writer io.Writer) {
	unit, chainName, payer := protocol.Unit{}, "", "the sender"
	if v.chain != nil {
		unit, chainName = v.chain.GetUnit(), fmt.Sprintf("%q, ", v.chain.Name)
	}
	if v.Sponsor != "" {
		payer = "the sponsor " + v.Sponsor
	}
	fmt.Fprintf(writer, "Transfer %s\n", v.ID)
	writeField(writer, "order", "%.300q", v.IdempotencyKey)
	writeField(writer, "memo", "%q", v.Memo)
	writeField(writer, "chain", "%s%s", chainName, v.ChainID)
	writeField(writer, "valid", "with nonce %d, until block %d", v.Nonce, v.Expiry)
	if v.NodeKey != (protocol.PublicKey{}) || v.CheckerKey != (protocol.BLSKey{}) {
		writeField(writer, "deposit", "for node key %x and checker key %x", v.NodeKey[:], v.CheckerKey[:])
	}
	writeField(writer, "from", "%s", v.Sender)
	writeField(writer, "to", "%s", v.Recipient)
	if !v.IsOffline {
		writeField(writer, "amount", "%s", formatWithCount(unit, v.Amount))
		writeField(writer, "fee", "%s, paid by %s", formatWithCount(unit, v.Fee), payer)
		return
	}
	writeField(writer, "amount", "%d of the smallest unit", v.Amount)
	writeField(writer, "fee", "%d, paid by %s", v.Fee, payer)
	if unit.Name != "" {
		writeField(writer, "in the genesis", "%s and a fee of %s, unless the chain has since changed its unit", unit.FormatAmount(v.Amount), unit.FormatAmount(v.Fee))
	}
}

// formatWithCount adds the count of the smallest unit, which is what gets signed and which no change of the unit affects.
func formatWithCount(unit protocol.Unit, amount uint64) string {
	if unit.Name == "" {
		return unit.FormatAmount(amount)
	}
	return fmt.Sprintf("%s (%d of the smallest unit)", unit.FormatAmount(amount), amount)
}

// ConfirmSignature asks the user if input is a terminal. If input carried the payment at path, it asks on the process's
// controlling terminal. A script has no one to ask.
func ConfirmSignature(ctx context.Context, path string, input io.Reader, prompts io.Writer) error {
	file, isFile := input.(*os.File)
	if !isFile {
		return nil
	}
	if path == "-" || isSameFile(path, file) {
		terminal, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
		if err != nil {
			return nil //nolint:nilerr // the process has no terminal
		}
		defer terminal.Close()
		input, prompts = terminal, terminal
	} else if !term.IsTerminal(int(file.Fd())) {
		return nil
	}
	fmt.Fprint(prompts, "Sign this transfer? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n') // the end of the input declines
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was signed")
}

func isSameFile(path string, file *os.File) bool {
	named, pathError := os.Stat(path)
	opened, fileError := file.Stat()
	return pathError == nil && fileError == nil && os.SameFile(named, opened)
}
