package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// storedAnswer is the answer to a read of stored data. Its status is 0 if the request failed.
type storedAnswer struct {
	status int
	body   string
}

func fetchStoredAnswer(httpClient *http.Client, url string) storedAnswer {
	response, err := httpClient.Get(url)
	if err != nil {
		return storedAnswer{}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return storedAnswer{response.StatusCode, string(body)}
}

// readIsolatedNode starts node without its peers, and returns its answer to each path and its log.
// A node that refuses to start gives no answers.
func readIsolatedNode(t *testing.T, node devnet.Node, paths []string) (answers map[string]storedAnswer, log string) {
	p, httpClient := startCommand(t, exec.Command(node.Command[0], node.Command[1:]...)), &http.Client{Transport: &http.Transport{}, Timeout: waitTimeout}
	defer httpClient.CloseIdleConnections()
	waitUntil(t, node.Name+" serves or exits", func() bool {
		return p.hasExited() || fetchStoredAnswer(httpClient, node.APIURL+"/healthz").status == http.StatusOK
	})
	if p.hasExited() {
		p.requireExit(t, 1) // A panic has status 2.
		return nil, readFile(t, p.stderrPath)
	}
	answers = map[string]storedAnswer{}
	for _, path := range paths {
		answers[path] = fetchStoredAnswer(httpClient, node.APIURL+path)
	}
	p.terminate(t)
	return answers, readFile(t, p.stderrPath)
}

// listRegionOffsets returns a random offset in the header, the body, the last 1,500 bytes and the footer of a file.
func listRegionOffsets(random *rand.Rand, size int) []int {
	return []int{random.IntN(min(size, 24)), random.IntN(size), size - 1 - random.IntN(min(size, 1500)), size - 1 - random.IntN(min(size, 50))}
}

func TestChangedBitInEachRegionOfEachFileOfEachRole(t *testing.T) {
	directory := t.TempDir()
	network, manifest := startDevnet(t, directory, slices.Concat(smallSizeFlags, []string{"--producers", "1", "--hosts", "1", "--gateways", "1", "--block-interval", "50ms"})...)
	var payment struct {
		ID     protocol.Hash
		Number uint64
	}
	runJSON(t, &payment, "wallet", "send", "--genesis", manifest.Genesis, "--endpoints", manifest.Nodes[0].APIURL, "--state-dir", filepath.Join(directory, "wallet"),
		"--test-account", "0", "--to-test-account", "1", "--amount", "250")
	lastNumber := waitForNumber(t, manifest.Nodes[2].APIURL, max(payment.Number, 40))
	waitUntil(t, "the gateway has the blocks before its snapshot", func() bool {
		return fetchStoredAnswer(http.DefaultClient, manifest.Nodes[2].APIURL+"/v1/blocks/1").status == http.StatusOK &&
			fetchStoredAnswer(http.DefaultClient, manifest.Nodes[2].APIURL+"/v1/certificates/20").status == http.StatusOK
	})
	stopDevnet(t, network, manifest)
	paths := []string{"/v1/transactions/" + payment.ID.String()}
	for number := uint64(1); number <= lastNumber; number++ {
		paths = append(paths, fmt.Sprint("/v1/blocks/", number), fmt.Sprint("/v1/certificates/", number))
	}
	for _, node := range manifest.Nodes {
		t.Run(node.Name, func(t *testing.T) { checkChangedBits(t, node, paths) })
	}
}

func checkChangedBits(t *testing.T, node devnet.Node, paths []string) {
	expected, log := readIsolatedNode(t, node, paths)
	if expected["/v1/certificates/20"].status != http.StatusOK || node.Role != api.RoleChecker && expected[paths[0]].status != http.StatusOK {
		t.Fatalf("the intact node lacks a certificate or the receipt: %v\n%s", expected[paths[0]], log)
	}
	backupPath, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	backup := os.DirFS(backupPath)
	requireSuccess(t, os.CopyFS(backupPath, os.DirFS(node.DataDirectory)))
	requireSuccess(t, fs.WalkDir(backup, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(backup, name)
		if len(content) == 0 {
			return err
		}
		for _, offset := range listRegionOffsets(random, len(content)) {
			damaged := slices.Clone(content)
			damaged[offset] ^= 1 << random.IntN(8)
			requireSuccess(t, errors.Join(os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, backup), os.WriteFile(filepath.Join(node.DataDirectory, name), damaged, 0o600)))
			answers, log := readIsolatedNode(t, node, paths)
			if answers == nil && !isRefusalDocumented(name) {
				t.Fatalf("offset %d of %d in %s: the node exited:\n%s", offset, len(content), name, log)
			} else if answers == nil { // The refusal must have deleted nothing.
				requireSuccess(t, os.WriteFile(filepath.Join(node.DataDirectory, name), content, 0o600))
				answers, log = readIsolatedNode(t, node, paths)
			}
			if err := compareStoredAnswers(answers, expected, isSegment(name)); err != nil {
				t.Fatalf("offset %d of %d in %s: %v\n%s", offset, len(content), name, err, log)
			}
		}
		return nil
	}))
	requireSuccess(t, errors.Join(os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, backup), os.RemoveAll(filepath.Join(node.DataDirectory, "database"))))
	if answers, log := readIsolatedNode(t, node, paths); compareStoredAnswers(answers, expected, false) != nil {
		t.Fatalf("without database/: %v\n%s", compareStoredAnswers(answers, expected, false), log)
	}
}

func isRefusalDocumented(name string) bool {
	return !strings.HasSuffix(name, ".log") && !strings.HasPrefix(name, "database/") && !isSegment(name) && !strings.HasPrefix(name, "index-")
}

func isSegment(name string) bool { return strings.HasPrefix(name, "segments/") }

// compareStoredAnswers requires that each answer is the expected one or reports missing data. Only a damaged segment may
// lose data, that of one write. The blocks after a lost one are not_ready until a peer supplies it.
func compareStoredAnswers(answers, expected map[string]storedAnswer, isSegmentDamaged bool) error {
	const maxLostCount = 2
	var lost []string
	for path, intact := range expected {
		switch answer := answers[path]; {
		case intact.status != http.StatusOK || answer == intact:
		case answer.status == http.StatusServiceUnavailable && (isSegmentDamaged || strings.HasPrefix(path, "/v1/transactions/")):
		case isSegmentDamaged && (answer.status == http.StatusGone || answer.status == http.StatusNotFound && strings.HasPrefix(path, "/v1/certificates/")):
			lost = append(lost, path)
		default:
			return fmt.Errorf("%s is %v, expected %v", path, answer, intact)
		}
	}
	if len(lost) > maxLostCount {
		return fmt.Errorf("%q are lost, expected at most %d", lost, maxLostCount)
	}
	return nil
}

func TestGatewayWithoutItsSnapshotDownloadsOneDuringAHalt(t *testing.T) {
	_, manifest := startDevnet(t, t.TempDir(), slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1 --gateways 1"))...)
	producer, gateway := client.NewEndpoint(manifest.Nodes[0].APIURL, nil), manifest.Nodes[2]
	waitForNumber(t, gateway.APIURL, 0)
	killNode(t, manifest.Nodes[1])
	waitUntil(t, "the gateway has the last block", func() bool {
		status, err := producer.GetStatus(t.Context())
		return err == nil && status.Stalled && fetchStoredAnswer(http.DefaultClient, fmt.Sprint(gateway.APIURL, "/v1/blocks/", status.FinalNumber)).status == http.StatusOK
	})
	killNode(t, gateway)
	requireSuccess(t, os.Remove(filepath.Join(gateway.DataDirectory, "state.snapshot")))
	startBinary(t, gateway.Command[1:]...)
	waitUntil(t, "the gateway serves an account", func() bool {
		return fetchStoredAnswer(http.DefaultClient, gateway.APIURL+"/v1/accounts/"+strings.Repeat("11", 32)+"?allow_stale=true").status == http.StatusOK
	})
}
