package state

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol"
)

func init() { must(0, flag.Set("rapid.seed", "1")) }

// modelBlock is a node in a tree of executed blocks.
type modelBlock struct {
	parent   *modelBlock
	input    Block
	changes  *ChangeSet
	accounts model
}

func (b *modelBlock) descendsFrom(ancestor *modelBlock) bool {
	return b != nil && (b == ancestor || b.parent.descendsFrom(ancestor))
}

func TestViewsOfCompetingBlocksMatchTheModel(t *testing.T) {
	var addresses []protocol.Address
	for index := range 8 {
		addresses = append(addresses, makePublicKey(index).Address())
	}
	rapid.Check(t, func(t *rapid.T) {
		leaves := makeAccounts(rapid.IntRange(0, 6).Draw(t, "accountCount"), 30)
		head := &modelBlock{accounts: makeModel(leaves), input: makeBlock(1, nil, 1)}
		s := must(Build(0, leaves))
		head.changes = must(s.Execute(head.input)).Changes
		must(0, s.Commit(head.changes))
		blocks := []*modelBlock{head}
		drawBlock := func(t *rapid.T) *modelBlock { return blocks[len(blocks)-rapid.IntRange(1, len(blocks)).Draw(t, "age")] }
		t.Repeat(map[string]func(*rapid.T){
			"execute": func(t *rapid.T) {
				parent, transfers := drawBlock(t), rapid.SliceOfN(transferGenerator, 1, 12).Draw(t, "transfers")
				for i := range transfers {
					transfers[i].Nonce = transfers[i].Nonce/2 + parent.accounts[transfers[i].Sender.Address().TrieKey()].Nonce
					transfers[i].Expiry = 1000 + uint64(len(blocks)) // makes the block unique
				}
				child := &modelBlock{parent: parent, input: makeBlock(parent.input.Number+1, transfers, 3), accounts: maps.Clone(parent.accounts)}
				if view := s.NewView(parent.changes); parent.descendsFrom(head) {
					child.changes, blocks = checkExecution(t, view, child.accounts, child.input).Changes, append(blocks, child)
				} else if _, err := view.Execute(child.input); !errors.Is(err, ErrStale) {
					t.Fatalf("execution on a discarded parent gave error %v, expected ErrStale", err)
				}
			},
			"commit": func(t *rapid.T) {
				block := drawBlock(t)
				changes, expected := block.changes, ErrStale
				if block.parent == head {
					if head, expected = block, nil; rapid.Bool().Draw(t, "executeAgain") {
						changes = must(s.Execute(block.input)).Changes
					}
				}
				if err := s.Commit(changes); !errors.Is(err, expected) {
					t.Fatalf("Commit returned %v, expected %v", err, expected)
				}
				if !bytes.Equal(encodeState(s), encodeState(must(Build(head.input.Number, head.accounts.getLeaves())))) {
					t.Fatal("the committed state differs from the model")
				}
			},
			"read": func(t *rapid.T) {
				block, expected := drawBlock(t), model{}
				if block.descendsFrom(head) {
					expected = block.accounts
				}
				for i, slot := range s.NewView(block.changes).GetAccounts(addresses) {
					if slot != expected.getSlot(addresses[i].TrieKey()) {
						t.Fatalf("account %d is %+v, expected %+v", i, slot, expected.getSlot(addresses[i].TrieKey()))
					}
				}
			},
		})
	})
}

func TestExecutionIsUnaffectedByConcurrentCommitsOfItsAncestors(t *testing.T) {
	const accountCount, blockCount = 5000, 24
	serial, pipelined := must(Build(0, makeAccounts(accountCount, 1000))), must(Build(0, makeAccounts(accountCount, 1000)))
	load, view := newWorkload(accountCount, true), pipelined.NewView(nil)
	var pending []*ChangeSet
	for index := range blockCount {
		// The sizes vary, so that parent and child have different partitions.
		block := makeBlock(uint64(index+1), load.makeTransfers([]int{3000, 40, 0, 700, 300}[index%5]), 4)
		expected := must(serial.Execute(block))
		must(0, serial.Commit(expected.Changes))
		var committer sync.WaitGroup
		if index%3 == 2 {
			committer.Go(func() {
				for ; len(pending) > 0; pending = pending[1:] {
					must(0, pipelined.Commit(pending[0]))
				}
			})
		}
		execution := must(view.Execute(block))
		committer.Wait()
		if !slices.Equal(execution.Descriptors, expected.Descriptors) {
			t.Fatalf("block %d differs from its serial execution", block.Number)
		}
		pending, view = append(pending, execution.Changes), pipelined.NewView(execution.Changes)
	}
	must(0, pipelined.Commit(pending[0]))
	if !bytes.Equal(encodeState(pipelined), encodeState(serial)) || pending[0].parent != nil {
		t.Fatal("the states differ, or a committed change set retains its parent")
	}
}
