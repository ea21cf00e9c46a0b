// Package localcluster runs a cluster on loopback, with one operating system process per node. It
// imports no server package: a node is only a command line and a set of addresses.
package localcluster

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"flowdedup/internal/platform/model"
)

const (
	// PortsPerNode is the number of consecutive ports that a node takes from the base port on.
	PortsPerNode = 4
	// MinNodeCount is the size of the smallest cluster, and the number of nodes that create one.
	MinNodeCount = 3

	manifestName    = "cluster.json"
	manifestVersion = 1
	// recordName is the file that a node writes to its directory once it has found its cluster.
	recordName = "cluster"
	// Without a base port, node 0 uses the standard ports and the others count from defaultBasePort.
	defaultBasePort = 4380
)

// Manifest is the content of cluster.json.
type Manifest struct {
	Version int    `json:"version"`
	Nodes   []Node `json:"nodes"`
}

// Node describes how to reach and to restart one node.
type Node struct {
	ID            model.NodeID `json:"id"`
	PID           int          `json:"pid"`
	OTLPGRPC      string       `json:"otlp_grpc"`
	OTLPHTTP      string       `json:"otlp_http"`
	API           string       `json:"api"`
	Peer          string       `json:"peer"`
	DataDirectory string       `json:"data_dir"`
	LogFile       string       `json:"log_file"`
	Argv          []string     `json:"argv"`

	tls *tls.Config
}

// Config describes a local cluster.
type Config struct {
	// Executable and DataDirectory are absolute paths.
	Executable    string
	DataDirectory string
	NodeCount     int
	// BasePort is the first port of node 0, or zero for the standard ports.
	BasePort int
	// ServeFlags are appended to the command line of every node.
	ServeFlags []string
	// Launchers are prepended to it, by node index. Each starts with an absolute path, and must exec its arguments.
	Launchers map[int][]string
	// TLS needs the admin right if ServeFlags give the nodes credentials.
	TLS *tls.Config
}

// DescribeNode returns the node at index, which may be NodeCount or greater for a node that joins later.
func (c Config) DescribeNode(index int) Node { return c.describeNode(index, MinNodeCount) }

// describeNode returns the node at index, with the first seedCount nodes as its seeds.
func (c Config) describeNode(index, seedCount int) Node {
	name := "node-" + strconv.Itoa(index)
	addresses := c.listAddresses(index)
	var seeds []string
	for seedIndex := range seedCount {
		seeds = append(seeds, c.listAddresses(seedIndex)[3])
	}
	node := Node{
		ID: model.NodeID(name), OTLPGRPC: addresses[0], OTLPHTTP: addresses[1], API: addresses[2], Peer: addresses[3],
		DataDirectory: filepath.Join(c.DataDirectory, name),
		LogFile:       filepath.Join(c.DataDirectory, name+".log"),
		tls:           c.TLS,
	}
	node.Argv = slices.Concat(c.Launchers[index], []string{
		c.Executable, "serve",
		"--id=" + name,
		"--machine=" + name,
		"--data-dir=" + node.DataDirectory,
		"--otlp-grpc=" + node.OTLPGRPC,
		"--otlp-http=" + node.OTLPHTTP,
		"--api=" + node.API,
		"--peer=" + node.Peer,
		"--seeds=" + strings.Join(seeds, ","),
		"--expected-nodes=" + strconv.Itoa(c.NodeCount),
		"--colocated-nodes=" + strconv.Itoa(c.NodeCount),
	}, c.ServeFlags)
	return node
}

// listAddresses returns the OTLP/gRPC, OTLP/HTTP, API and peer addresses of the node at index.
func (c Config) listAddresses(index int) []string {
	first := c.BasePort + PortsPerNode*index
	if c.BasePort == 0 {
		first += defaultBasePort
	}
	ports := []int{first, first + 1, first + 2, first + 3}
	if c.BasePort == 0 && index == 0 {
		copy(ports, []int{4317, 4318, 4380})
	}
	addresses := make([]string, len(ports))
	for position, port := range ports {
		addresses[position] = net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	}
	return addresses
}

// ReadManifest reads cluster.json in dataDirectory. Start deletes the file, and writes it again
// once every node accepts spans.
func ReadManifest(dataDirectory string) (*Manifest, error) {
	data, err := os.ReadFile(filepath.Join(dataDirectory, manifestName))
	if err != nil {
		return nil, err
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(data, manifest); err != nil {
		return nil, fmt.Errorf("parse %s in %s: %w", manifestName, dataDirectory, err)
	}
	if manifest.Version > manifestVersion {
		return nil, fmt.Errorf("%s in %s has version %d, but this build supports version %d",
			manifestName, dataDirectory, manifest.Version, manifestVersion)
	}
	return manifest, nil
}

func writeManifest(dataDirectory string, manifest Manifest) error {
	manifest.Version = manifestVersion
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dataDirectory, manifestName)
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
