package agreement

import (
	"archive/zip"
	"encoding/json"
	"io/fs"
	"log/slog"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestLog(t *testing.T, chain *protocol.Chain, fileSystem storage.FileSystem, scheduler *looptest.Scheduler) *Log {
	t.Helper()
	log, err := OpenLog(environment.New(scheduler.NewLoop(), environment.Options{Chain: chain, Logger: slog.New(slog.DiscardHandler)}), fileSystem)
	if requireSuccess(t, err); log.IsLost() {
		t.Fatal("the log counts as lost")
	}
	return log
}

func TestLogOfTheFirstReleaseKeepsItsLastInstance(t *testing.T) {
	archive, err := zip.OpenReader("../../../cmd/bucketchain/testdata/release-0.1.0.zip")
	requireSuccess(t, err)
	defer archive.Close()
	var genesis protocol.Genesis
	content, err := fs.ReadFile(archive, "network/genesis.json")
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(content, &genesis))
	content, err = fs.ReadFile(archive, "network/producer-0/data/"+LogFileName)
	requireSuccess(t, err)
	chain, fileSystem := protocol.NewChain(genesis.Spec, nil, nil), storage.NewMemoryFileSystem()
	file, err := fileSystem.OpenFile(LogFileName, 0)
	requireSuccess(t, err)
	_, err = file.Write(content)
	requireSuccess(t, err)

	for range 2 { // The first call rewrites the file.
		log := openTestLog(t, chain, fileSystem, looptest.NewScheduler(1))
		instanceID := protocol.InstanceID{Height: log.GetLastHeight()}
		var steps []ordering.Step
		for _, message := range encodeOrderingMessages(log.listMessages(instanceID)...) {
			if isAuthentic(chain, chain.GetGenesisEpoch(), instanceID, &message) {
				steps = append(steps, ordering.Step(message.Step))
			}
		}
		// A precommit follows its prevote quorum, and the decision repeats the precommit.
		expected := []ordering.Step{ordering.Propose, ordering.Prevote, ordering.Prevote, ordering.Precommit, ordering.Precommit}
		if instanceID.Height != 38 || log.GetFirstHeight() != 38 || !slices.Equal(steps, expected) {
			t.Fatalf("heights are %d to %d with the steps %v, expected only 38 with %v", log.GetFirstHeight(), instanceID.Height, steps, expected)
		}
	}
}

func TestReplacedLogKeepsOpenInstancesAndBounds(t *testing.T) {
	options := testchain.NewOptions()
	options.PipelineDepth = 2
	network, fileSystem, scheduler := testchain.New(options), storage.NewMemoryFileSystem(), looptest.NewScheduler(1)
	requireSuccess(t, CreateLog(fileSystem))
	log := openTestLog(t, network.Chain, fileSystem, scheduler)
	appendPrevote := func(instanceID protocol.InstanceID) {
		message := wire.OrderingMessage{Step: uint8(ordering.Prevote)}
		message.Signature = network.NodeKeys[0].Sign(BuildOrderingMessage(network.Chain, instanceID, &message))
		log.append(&wire.Ordering{Height: instanceID.Height, ParentHash: instanceID.ParentHash, Messages: []wire.OrderingMessage{message}}, func() {})
		log.size = maxLogSize
	}
	log.NonVotingHeight = 9
	log.Release(5)
	instances := []protocol.InstanceID{{Height: 5}, {Height: 6, ParentHash: protocol.Hash{1}}, {Height: 6}}
	for _, instanceID := range instances {
		appendPrevote(instanceID)
	}
	scheduler.RunFor(time.Second)
	reopened := openTestLog(t, network.Chain, fileSystem.Clone(), scheduler)
	for _, instanceID := range instances {
		if messages := reopened.listMessages(instanceID); len(messages) != 1 || !reflect.DeepEqual(messages, log.listMessages(instanceID)) {
			t.Errorf("instance %v has the messages %v, expected its prevote", instanceID, messages)
		}
	}
	// The outcome of the last pending record is synced before that record is written.
	appendPrevote(instances[0])
	appendPrevote(instances[0])
	log.Release(7)
	scheduler.RunFor(time.Second)
	if reopened = openTestLog(t, network.Chain, fileSystem, scheduler); reopened.NonVotingHeight != 9 || reopened.GetFirstHeight() < 5 {
		t.Errorf("NonVotingHeight is %d and the first height %d, expected 9 and at least 5", reopened.NonVotingHeight, reopened.GetFirstHeight())
	}
}

// The epochs are stored in segments/, so a producer that has lost that directory opens ordering.log with epoch 1 only.
func TestLogOfALaterProducerSurvivesTheLossOfItsEpochs(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	history, nodeKey := testchain.NewHistory(options), protocol.NewPrivateKey([32]byte{'n'})
	configuration := *history.Chain.GetLatestEpoch().Configuration
	configuration.Sequence, configuration.Producers = 1, slices.Clone(configuration.Producers)
	configuration.Producers[0].NodeKey = nodeKey.PublicKey()
	update := history.NewUpdate()
	update.Configuration = history.SignConfiguration(&configuration)
	history.AnnounceEpoch(update)

	fileSystem, scheduler := storage.NewMemoryFileSystem(), looptest.NewScheduler(1)
	openLog := func(chain *protocol.Chain) *Log {
		directory := membership.NewChainDirectory(chain)
		self := directory.AddMember(membership.Member{Key: nodeKey.PublicKey(), Role: membership.RoleProducer})
		log, err := OpenLog(environment.New(scheduler.NewLoop(), environment.Options{Chain: chain, Directory: directory, Self: self, Logger: slog.New(slog.DiscardHandler)}), fileSystem)
		requireSuccess(t, err)
		return log
	}
	requireSuccess(t, CreateLog(fileSystem))
	instanceID := protocol.InstanceID{Height: update.FirstNumber}
	precommit := wire.OrderingMessage{Step: uint8(ordering.Precommit), HeaderHash: protocol.Hash{1}}
	precommit.Signature = nodeKey.Sign(BuildOrderingMessage(history.Chain, instanceID, &precommit))
	openLog(history.Chain).append(&wire.Ordering{Height: instanceID.Height, Messages: []wire.OrderingMessage{precommit}}, func() {})
	scheduler.RunFor(time.Second)
	otherPrecommit := precommit
	otherPrecommit.Signer, otherPrecommit.Signature = 1, history.NodeKeys[1].Sign(BuildOrderingMessage(history.Chain, instanceID, &precommit))
	openLog(history.Chain).append(&wire.Ordering{Height: instanceID.Height, Messages: []wire.OrderingMessage{precommit, otherPrecommit}}, func() {})
	scheduler.RunFor(time.Second)
	if log := openLog(history.Chain); len(log.listMessages(instanceID)) != 3 {
		t.Fatal("control: the log lacks the precommit or the decision although the chain has epoch 2")
	}
	if log := openLog(history.First.Chain); log.IsLost() {
		names, _ := fileSystem.ListFiles()
		t.Fatalf("the intact log counts as lost, and its lock is discarded; the files are %q", names)
	}
}

type unreadableFileSystem struct{ storage.FileSystem }

func (unreadableFileSystem) ReadFile(name string) ([]byte, error) {
	return nil, &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
}

func TestUnreadableLogCountsAsLost(t *testing.T) {
	fileSystem, options := storage.NewMemoryFileSystem(), environment.Options{Chain: testchain.New(testchain.NewOptions()).Chain, Logger: slog.New(slog.DiscardHandler)}
	requireSuccess(t, CreateLog(fileSystem))
	log, err := OpenLog(environment.New(looptest.NewScheduler(1).NewLoop(), options), unreadableFileSystem{fileSystem})
	requireSuccess(t, err)
	if names, _ := fileSystem.ListFiles(); !log.IsLost() || !slices.Equal(names, []string{LogFileName + ".corrupt"}) {
		t.Errorf("IsLost is %t and the files are %q, expected a lost and renamed log", log.IsLost(), names)
	}
}
