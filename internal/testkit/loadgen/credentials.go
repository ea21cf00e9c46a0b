package loadgen

import "flowdedup/internal/platform/credential"

// CredentialFiles names the generator's credentials. The struct tags define the command-line flags.
type CredentialFiles struct {
	credential.ClientFlags
	APITokenFile string `name:"api-token-file" placeholder:"FILE" help:"Token for the API. Default: --token-file."`
}

// LoadCredentials reads the files into config.TLS, config.Token and config.APIToken.
func (f CredentialFiles) LoadCredentials(config *Config) (err error) {
	f.TLS = f.TLS || f.APITokenFile != ""
	if config.TLS, config.Token, err = f.Load(); err == nil {
		config.APIToken, err = credential.ReadToken(f.APITokenFile)
	}
	return err
}
