package model

// Masking holds the cluster settings mask and mask_exempt_keys. It is immutable.
type Masking struct {
	// IsEnabled makes the nodes mask card numbers before they log a request.
	IsEnabled  bool
	ExemptKeys []string
}
