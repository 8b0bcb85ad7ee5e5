package nodetest

// SetInboundCut cuts or restores what other nodes send to member's address. The streams that it dials keep working.
func (c *Cluster) SetInboundCut(member *Member, isCut bool) {
	for _, other := range c.Nodes {
		other.getLink(member).IsCut = isCut && other != member
	}
	if !isCut {
		// A stream that has lost a frame would stay silent.
		for _, stream := range member.streams {
			stream.Close()
		}
	}
}
