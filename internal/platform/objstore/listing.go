package objstore

import "time"

// VisitObjects calls visit for every object with the prefix. getDeadline bounds each page.
func (c *Client) VisitObjects(
	priority Priority, prefix string, getDeadline func() time.Time, visit func(ObjectInfo),
) error {
	for token := ""; ; {
		page, nextToken, err := c.List(priority, prefix, token, getDeadline())
		for _, object := range page {
			visit(object)
		}
		if token = nextToken; token == "" {
			return err
		}
	}
}
