package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

const orderingLogName = "ordering.log"

var damagePattern = regexp.MustCompile(`(?i)damaged|corrupt`)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "damaged-files", Summary: "damage to a wallet's records, a signing record and a block file; a wrong archive setting, ordering log and directory",
		EditDefaults: useLongChain, Execute: executeDamagedFiles,
	})
}

// executeDamagedFiles starts with the case that needs another chain to outgrow this one.
func executeDamagedFiles(ctx context.Context, r *Run) error {
	d := &damagedFilesSteps{r}
	return chainSteps(d.useForeignOrderingLog, d.damageWallets, d.damageSigningRecord, d.createRecordInWrongDirectory, d.omitArchiveSetting, d.damageBlockFile)(ctx)
}

// damagedFilesSteps has one method for each step of the scenario.
type damagedFilesSteps struct{ run *Run }

func (d *damagedFilesSteps) damageWallets(ctx context.Context) error {
	r := d.run
	// Each pattern ends at the character to change, which stays valid: a digit of the ID, the block number, and the nonce 1.
	return errors.Join(damageWallet(ctx, r, 1, "chain_id", `"idempotency_key":"[^"]*","chain_id":"[89a-f]*\d`),
		damageWallet(ctx, r, 2, "receipt", `"number":\d+|"receipt":".{63}`), damageWallet(ctx, r, 3, "next_nonce", `"next\w*":"1`))
}

func editFile(path string, edit func(content []byte)) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	edit(content)
	return os.WriteFile(path, content, 0o600)
}

// damageWallet changes one bit of a field in the last matching record of a wallet that has paid once. Repeating that payment and
// making another must each give the right result or name the damage.
func damageWallet(ctx context.Context, r *Run, accountIndex uint64, field, pattern string) error {
	original, err := r.commands.runWalletSend(ctx, accountIndex, "--id", "first")
	if err != nil {
		return err
	}
	var damageCount int
	paths, _ := filepath.Glob(filepath.Join(r.commands.getWalletDirectory(accountIndex), "*", "*")) // the pattern is valid
	for _, path := range slices.Backward(paths) {
		err = errors.Join(err, editFile(path, func(content []byte) {
			if match := regexp.MustCompile(pattern).FindIndex(content); match != nil && damageCount == 0 {
				content[match[1]-1] ^= 2
				damageCount++
			}
		}))
	}
	r.ExpectCount("wallet_"+field+".damaged_record_count", damageCount, 1)
	ctx, cancel := context.WithTimeout(ctx, 2*maxResumeDelay)
	defer cancel()
	r.ExpectCount("wallet_"+field+".wrong_result_count", countMatches([]string{"first", "second"}, func(order string) bool {
		payment, err := r.commands.runWalletSend(ctx, accountIndex, "--id", order)
		r.PrintProgress("the %s order with a damaged %s: %+v, error %v", order, field, payment, err)
		if err != nil {
			return !damagePattern.MatchString(strings.ReplaceAll(err.Error(), r.Directory, ""))
		}
		return payment.State != client.StateFinal || (order == "first") != (payment.ID == original.ID && payment.Number == original.Number)
	}), 0)
	return err
}

func (d *damagedFilesSteps) damageSigningRecord(ctx context.Context) error {
	r := d.run
	host := r.ListHonestHosts()[0]
	const zeroedSize = 4096
	path := filepath.Join(r.getNode(int(host)).DataDirectory, signer.FileName)
	if err := WaitUntil(ctx, "the signing record to grow", func() bool { return getFileSize(path) > 2*zeroedSize }); err != nil {
		return err
	}
	readNewLog := r.followLog(host)
	damage := r.newDiskFault(func(int) error {
		return editFile(path, func(content []byte) { clear(content[max(0, len(content)-zeroedSize):]) })
	}, host)
	damage.inject = chainSteps(applyToNodes(r.Network.StopNode, []wire.Peer{host}), damage.inject)
	err := r.runEpisodes(ctx, episode{name: "signing_record", faults: []fault{damage}})
	r.ExpectAtLeast("signing_record.logged_damage_count", float64(len(damagePattern.FindAllString(readNewLog(), -1))), 1)
	return err
}

// editConfig saves a node's configuration, with the KEY=VALUE assignments, as the file name in the same directory.
func editConfig(r *Run, peer wire.Peer, name string, assignments ...string) (path string, err error) {
	directory, role := filepath.Join(r.Directory, r.GetName(peer)), byzantine.GetRole(r.Chain, peer)
	configuration, err := config.Read(filepath.Join(directory, config.FileName), role)
	if err != nil {
		return "", err
	}
	path = filepath.Join(directory, name)
	return path, errors.Join(configuration.Set(assignments...), configuration.Save(path, role))
}

// createRecordInWrongDirectory uses a configuration that, as under systemd, does not name the host's data directory.
func (d *damagedFilesSteps) createRecordInWrongDirectory(ctx context.Context) error {
	r := d.run
	host := r.ListHonestHosts()[0]
	path, err := editConfig(r, host, "systemd.toml", "data_directory=unused")
	_, commandErr := RunCommand(ctx, "checker", "record", "create", "--config", path, "--accept-double-signing-risk")
	r.ExpectAtLeast("record_create.refusals_that_name_the_directory", float64(strings.Count(fmt.Sprint(commandErr), "unused")), 1)
	return err
}

// startMisconfigured starts a stopped producer, and waits until it is ready or has exited.
func startMisconfigured(ctx context.Context, r *Run, producer wire.Peer) (isReady bool, err error) {
	if err := r.Network.StartNode(int(producer)); err != nil {
		return false, err
	}
	isOverdue := newDeadlineCheck(time.Now().Add(maxResumeDelay))
	err = WaitUntil(ctx, "a start or an exit", func() bool {
		isReady = r.GetEndpoint(producer).CheckReadiness(ctx) == nil
		return isReady || !r.Network.IsRunning(int(producer)) || isOverdue()
	})
	return isReady, err
}

// omitArchiveSetting starts an archive once as a producer with a short retention. It must lose no block.
func (d *damagedFilesSteps) omitArchiveSetting(ctx context.Context) error {
	r := d.run
	producer := r.ListProducers()[1]
	sample, restart := bench.SampleEvenly(r.Observer.ListBlocks(1), sampledBlockCount), r.newKillFault(producer)
	restart.inject = chainSteps(restart.inject, func(ctx context.Context) error {
		_, editErr := editConfig(r, producer, config.FileName, "producer.archive=false", "producer.retention_blocks=2")
		_, startErr := startMisconfigured(ctx, r, producer)
		_, restoreErr := editConfig(r, producer, config.FileName, "producer.archive=true")
		return errors.Join(editErr, startErr, restoreErr, Sleep(ctx, minHaltTime), r.Network.StopNode(int(producer)))
	})
	err := r.runEpisodes(ctx, episode{name: "archive_setting", faults: []fault{restart}})
	r.ExpectCount("archive_setting.missing_block_count", countMissingBlocks(ctx, r, producer, sample), 0)
	return err
}

// useForeignOrderingLog gives a producer the log of a longer chain. It must name the cause, or be ready and vote.
func (d *damagedFilesSteps) useForeignOrderingLog(ctx context.Context) error {
	r := d.run
	producer := r.ListProducers()[0]
	size := r.Size
	size.ProducerCount, size.HostCount, size.BlockIntervalMS = 1, 1, 10
	other, err := devnet.Start(ctx, devnet.Options{
		Directory: filepath.Join(r.Directory, "other-chain"), Size: size,
		BuildCommand: buildHonestCommand,
	})
	if err != nil {
		return err
	}
	source := other.GetManifest().Nodes[0]
	if err := errors.Join(WaitUntil(ctx, "the other chain to be longer", func() bool {
		status, err := client.NewEndpoint(source.APIURL, nil).GetStatus(ctx)
		return err == nil && status.FinalNumber > r.Observer.GetLatestNumber()+10*r.Chain.GetGenesisEpoch().CountBlocks(time.Second)
	}), other.Stop()); err != nil {
		return err
	}
	path, readNewLog := filepath.Join(r.getNode(int(producer)).DataDirectory, orderingLogName), r.followLog(producer)
	replacement := r.newDiskFault(func(int) error { return os.Rename(filepath.Join(source.DataDirectory, orderingLogName), path) }, producer)
	replacement.heal = func(ctx context.Context) error {
		if isReady, err := startMisconfigured(ctx, r, producer); isReady || err != nil {
			return err
		}
		r.ExpectAtLeast("ordering_log.logged_cause_count", float64(strings.Count(readNewLog(), orderingLogName)), 1)
		return errors.Join(r.Network.KillNode(int(producer)), os.Remove(path), r.Network.StartNode(int(producer)))
	}
	others, _ := r.splitNodes(excludePeers(r.ListProducers(), producer))
	ctx, cancel := context.WithTimeout(ctx, maxReadyDelay)
	defer cancel()
	return r.runEpisodes(ctx, episode{name: "ordering_log", faults: []fault{replacement}}, episode{name: "quorum_needs_producer", faults: []fault{r.newPauseFault(others...)}})
}

// damageBlockFile changes one bit of a final transfer in a producer's segments. Reads may fail until it has fetched the data again.
func (d *damagedFilesSteps) damageBlockFile(ctx context.Context) error {
	r := d.run
	producer := r.ListProducers()[2]
	readNewLog, observed := r.followLog(producer), r.Observer.ListBlocks(1)
	loaded := slices.DeleteFunc(observed, func(block *FinalBlock) bool { return block.Header.TransactionCount == 0 })
	if len(loaded) == 0 {
		return errors.New("no final block has a transfer")
	}
	block, err := r.GetEndpoint(producer).GetBlock(ctx, loaded[len(loaded)/3].Header.Number)
	if err != nil {
		return err
	}
	damage := r.newDiskFault(func(index int) (err error) {
		paths, _ := filepath.Glob(filepath.Join(r.getNode(index).DataDirectory, "*", "segment-*")) // the pattern is valid
		signature, damageCount := block.Transfers[0].Signature[:], 0
		for _, path := range paths {
			err = errors.Join(err, editFile(path, func(content []byte) {
				// An abandoned proposal may hold the transfer too.
				for offset := bytes.Index(content, signature); offset >= 0; offset = bytes.Index(content, signature) {
					content[offset] ^= 1
					damageCount++
				}
			}))
		}
		if damageCount == 0 {
			return errors.Join(err, fmt.Errorf("no segment of %s has the first transfer of number %d", r.GetName(producer), block.Header.Number))
		}
		return err
	}, producer)
	if err := r.runEpisodes(ctx, episode{name: "restart", faults: []fault{r.newKillFault(producer)}}, episode{name: "block_file", faults: []fault{damage}}); err != nil {
		return err
	}
	blocks, isOverdue := r.Observer.ListBlocks(1), newDeadlineCheck(time.Now().Add(maxReadyDelay))
	var missingCount int
	err = WaitUntil(ctx, "the repair", func() bool {
		missingCount = countMissingBlocks(ctx, r, producer, blocks)
		return missingCount == 0 || !r.Network.IsRunning(int(producer)) || isOverdue()
	})
	r.ExpectCount("block_file.missing_block_count", missingCount, 0)
	r.ExpectAtLeast("block_file.logged_damage_count", float64(len(damagePattern.FindAllString(readNewLog(), -1))), 1)
	return err
}
