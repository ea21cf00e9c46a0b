package registry

import "flowdedup/internal/platform/model"

// selectWatchFormat moves the watches of links to the field of format version 5, unless every replica reads Watches.
func (w *Writer) selectWatchFormat(links *LinkUpdate) {
	if !w.shard.view.GetState().AllowsFormat(model.FormatVersion6) {
		links.Version5Watches, links.Watches = links.Watches, nil
	}
}
