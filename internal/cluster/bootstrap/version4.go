package bootstrap

import "flowdedup/internal/platform/model"

// excludeEarlierReleases takes the format version of the node's Record. A cluster that has restarted elects no
// leader until every member that was up has answered, so the migration waits until the last earlier release is gone.
func (c *Config) excludeEarlierReleases(version model.FormatVersion) {
	c.Transport.SetFormatVersion(version)
	if version < model.FormatVersion5 {
		c.Logger.Warn("the cluster needs a migration, and this node refuses peers of earlier releases: "+
			"stop every node, then start each with this release", "format_version", version)
	}
}
