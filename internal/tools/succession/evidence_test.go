package succession

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestOnlyAQuorumThatEndsAtTheBlockProvesItLast(t *testing.T) {
	chain := protocol.NewChain(protocol.Spec{Parameters: protocol.Parameters{CheckerCount: 100}}, []protocol.Host{{CheckerCount: 60}, {CheckerCount: 6}, {CheckerCount: 1}, {CheckerCount: 33}}, nil)
	earlier, start, fork, later := &protocol.Header{Number: 4}, &protocol.Header{Number: 5}, &protocol.Header{Number: 5, Height: 6}, &protocol.Header{Number: 6}
	type statements = []*VerifiedStatement
	a, b, c, d := &chain.GetGenesisEpoch().Hosts[0], &chain.GetGenesisEpoch().Hosts[1], &chain.GetGenesisEpoch().Hosts[2], &chain.GetGenesisEpoch().Hosts[3]
	quorum := statements{{Host: a, LastNumber: 5, Final: start}, {Host: b, LastNumber: 5, Final: earlier}, {Host: c, LastNumber: 4, Final: earlier}}
	for name, test := range map[string]struct {
		statements statements
		ownFinal   *protocol.Header
		expected   error
	}{
		"exact quorum":                     {quorum, earlier, nil},
		"minority voted two numbers ahead": {append(statements{{Host: d, LastNumber: 7, Final: start}}, quorum...), nil, nil},
		"one checker short":                {quorum[:2], start, ErrUnproven},
		"repeated host":                    {statements{quorum[0], quorum[0]}, nil, ErrUnproven},
		"vote with an unseen certificate":  {statements{{Host: a, LastNumber: 6, Final: start}, {Host: b, LastNumber: 5, Final: start}, {Host: c, LastNumber: 5, Final: start}, {Host: d, LastNumber: 5, Final: start}}, nil, ErrUnproven},
		"later certificate on one host":    {append(statements{{Host: d, LastNumber: 6, Final: later}}, quorum...), nil, ErrReverts},
		"later certificate in own data":    {nil, later, ErrReverts},
		"fork":                             {quorum, fork, ErrReverts},
	} {
		evidence, predecessor := Evidence{Chain: chain, Statements: test.statements, OwnFinal: test.ownFinal}, protocol.Predecessor{Number: 5, HeaderHash: start.Hash()}
		if err := evidence.CheckLastBlock(predecessor); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
		evidence.HasOwnAlarm = true
		if err, expected := evidence.CheckLastBlock(predecessor), cmp.Or(test.expected, ErrUnproven); !errors.Is(err, expected) {
			t.Errorf("%s, with an alarm: got %v, expected %v", name, err, expected)
		}
	}
}

func TestOnlyStatementsOfVersion3ProveASuccessor(t *testing.T) {
	for epochDuration, expected := range map[time.Duration]error{0: ErrUnproven, time.Hour: nil} {
		options := testchain.NewOptions()
		options.EpochDuration = epochDuration
		chain, start := testchain.New(options).Chain, &protocol.Header{Number: 5}
		evidence := Evidence{Chain: chain}
		for index := range chain.GetLatestEpoch().Hosts {
			evidence.Statements = append(evidence.Statements, &VerifiedStatement{Host: &chain.GetLatestEpoch().Hosts[index], LastNumber: 5, Final: start})
		}
		if err := evidence.CheckSuccessor(protocol.Predecessor{Number: 5, HeaderHash: start.Hash()}); !errors.Is(err, expected) {
			t.Errorf("version %d: got %v, expected %v", chain.GetLatestEpoch().GetVersion(), err, expected)
		}
	}
}

func TestOnlyAnInvalidFinalChildOfTheStartMayBeReverted(t *testing.T) {
	chain, start := protocol.NewChain(protocol.Spec{}, []protocol.Host{{CheckerCount: 1}}, nil), &protocol.Header{Number: 5}
	child := &protocol.Header{Number: 6, ParentHash: start.Hash()}
	grandchild := &protocol.Header{Number: 7, ParentHash: child.Hash()}
	sibling := &protocol.Header{Number: 6, Height: 1, ParentHash: start.Hash()}
	for invalid, expected := range map[*protocol.Header]error{child: ErrUnproven, sibling: ErrReverts, grandchild: ErrReverts, nil: ErrReverts} {
		evidence := Evidence{Chain: chain, Statements: []*VerifiedStatement{{Host: &chain.GetGenesisEpoch().Hosts[0], LastNumber: 7, Final: grandchild}}, OwnFinal: child, HasOwnAlarm: true, OwnInvalid: invalid}
		if err := evidence.CheckLastBlock(protocol.Predecessor{Number: 5, HeaderHash: start.Hash()}); !errors.Is(err, expected) {
			t.Errorf("with the invalid header %v the error is %v, expected %v", invalid, err, expected)
		}
	}
}

func TestOnlyDescendantsOfTheInvalidBlockMayBeReverted(t *testing.T) {
	chain, start := protocol.NewChain(protocol.Spec{}, []protocol.Host{{CheckerCount: 1}}, nil), &protocol.Header{Number: 5}
	newChild := func(parent *protocol.Header, height uint64) *protocol.Header {
		return &protocol.Header{Number: parent.Number + 1, Height: height, ParentHash: parent.Hash()}
	}
	invalid, valid := newChild(start, 6), newChild(start, 7)
	child := newChild(invalid, 7)
	grandchild := newChild(child, 8)
	for name, test := range map[string]struct {
		ownFinal *protocol.Header
		finals   []*protocol.Header
		expected error
	}{
		"descendants in any order":             {start, []*protocol.Header{grandchild, invalid, child}, ErrUnproven},
		"own certificate between descendants":  {child, []*protocol.Header{grandchild}, ErrUnproven},
		"valid sibling in own data":            {valid, []*protocol.Header{invalid}, ErrReverts},
		"valid sibling in a statement":         {invalid, []*protocol.Header{child, valid}, ErrReverts},
		"valid sibling's child in a statement": {invalid, []*protocol.Header{child, newChild(valid, 8)}, ErrReverts},
	} {
		evidence := Evidence{Chain: chain, OwnFinal: test.ownFinal, HasOwnAlarm: true, OwnInvalid: invalid}
		for _, final := range test.finals {
			evidence.Statements = append(evidence.Statements, &VerifiedStatement{Host: &chain.GetGenesisEpoch().Hosts[0], LastNumber: final.Number, Final: final})
		}
		if err := evidence.CheckLastBlock(protocol.Predecessor{Number: 5, HeaderHash: start.Hash()}); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func TestEditedStatementIsRefused(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	chain, latest := network.Chain, network.BuildBlock(network.GenesisBlock).Certificate
	for name, edit := range map[string]func(*StopStatement){
		"unchanged":   func(*StopStatement) {},
		"last number": func(s *StopStatement) { s.LastNumber-- },
		"certificate": func(s *StopStatement) { s.Certificate = protocol.Encode(chain.GenesisCertificate()) },
		"host":        func(s *StopStatement) { s.HostName = chain.GetGenesisEpoch().Hosts[1].Name },
		"chain":       func(s *StopStatement) { s.ChainID[0]++ },
	} {
		statement, directory := SignStatement(chain, 0, network.PoolKeys, 2, latest), t.TempDir()
		edit(statement)
		if _, err := statement.Save(directory); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadStatements(directory, chain); (err == nil) != (name == "unchanged") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}
