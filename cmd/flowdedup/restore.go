package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"flowdedup/internal/node"
	"flowdedup/internal/platform/host"
)

const generatedNameLength = 12

type restoreCommand struct {
	DataDirectory string  `name:"data-dir" required:"" help:"The restored data directory of a stopped node."`
	Incarnation   *string `placeholder:"NAME" help:"A new name for all nodes of this restore. Default: a random one."`
}

// Run prints only the name to standard output, so that a script can pass it to the other nodes.
func (c *restoreCommand) Run() error {
	name := strings.ToLower(rand.Text()[:generatedNameLength])
	if c.Incarnation != nil {
		name = strings.TrimSpace(*c.Incarnation)
	}
	if name == "" || c.DataDirectory == "" {
		return errors.New("--data-dir and --incarnation must not be empty")
	}
	if err := node.RestoreDirectory(host.NewSystemHost().Disk, c.DataDirectory, name); err != nil {
		return err
	}
	fmt.Println(name)
	if c.Incarnation == nil {
		fmt.Fprintf(os.Stderr, "Run this command with `--incarnation %s` on every other directory of the backup.\n", name)
	}
	return nil
}
