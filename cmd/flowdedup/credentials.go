package main

import (
	"fmt"
	"path/filepath"
	"time"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
)

type credentialsCommand struct {
	Create credentialsCreateCommand `cmd:"" help:"Create an authority, a node certificate and a client for each right."`
	Add    credentialsAddCommand    `cmd:"" help:"Create a token and a certificate for another client."`
	Revoke credentialsRevokeCommand `cmd:"" help:"Revoke a client's token and certificate."`
	Renew  credentialsRenewCommand  `cmd:"" help:"Replace the node and client certificates. Tokens stay valid."`
}

type credentialDirectoryArgument struct {
	Directory string `arg:"" help:"Directory of the cluster's credentials."`
}

// printNextStep returns err unless it is nil.
func (a *credentialDirectoryArgument) printNextStep(err error) error {
	if err == nil {
		fmt.Printf("Copy the files in %s to the --credentials directory of every node.\n", filepath.Join(a.Directory, "node"))
	}
	return err
}

type issuerArguments struct {
	credentialDirectoryArgument
	Validity api.Duration `default:"365d" help:"Lifetime of the node and client certificates."`
}

func (a *issuerArguments) Validate() error {
	if a.Validity <= 0 {
		return fmt.Errorf("--validity is %v, but must be positive", a.Validity)
	}
	return nil
}

func (a *issuerArguments) getIssuer() credential.Issuer {
	return credential.Issuer{Directory: a.Directory, Validity: time.Duration(a.Validity)}
}

type credentialsCreateCommand struct {
	issuerArguments
	Hosts []string `required:"" help:"Names, wildcard names and IP addresses by which clients reach the nodes."`
}

func (c *credentialsCreateCommand) Run() error {
	return c.printNextStep(c.getIssuer().CreateCluster(c.Hosts))
}

type credentialsAddCommand struct {
	issuerArguments
	Name   string             `arg:"" help:"Name of the client and of its subdirectory."`
	Rights []credential.Right `required:"" help:"Any of ingest, read, metrics and admin."`
}

func (c *credentialsAddCommand) Run() error {
	return c.printNextStep(c.getIssuer().AddClient(c.Name, c.Rights...))
}

type credentialsRevokeCommand struct {
	credentialDirectoryArgument
	Name string `arg:"" help:"Name of the client."`
}

func (c *credentialsRevokeCommand) Run() error {
	return c.printNextStep(credential.Issuer{Directory: c.Directory}.RevokeClient(c.Name))
}

type credentialsRenewCommand struct {
	issuerArguments
	Hosts []string `help:"Names of the node certificate. Default: its current names."`
}

func (c *credentialsRenewCommand) Run() error {
	return c.printNextStep(c.getIssuer().RenewCertificates(c.Hosts))
}
