package nodetest

import "slices"

// ExpectImported adds the rows whose keys are neither present nor in skippedKeys to the expected contents.
func (c *Cluster) ExpectImported(rows map[string]string, skippedKeys ...string) {
	for key, value := range rows {
		if _, isPresent := c.expected[key]; !isPresent && !slices.Contains(skippedKeys, key) {
			c.expected[key] = value
		}
	}
}
