package resp

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"time"
)

// recordHeaderSize bytes start a TLS record. The last two have the size of its body.
const recordHeaderSize = 5

// NewTLSListener is tls.NewListener for Serve. TLS returns only whole records, so a stop needs it to tell a slow link from a pause of the client.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(recordListener{listener}, config)
}

type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordConnection{Conn: connection}, nil
}

// recordProgress describes the input below TLS.
type recordProgress struct {
	receivedSize int64
	// insideDuration is the time of all reads that began inside a record.
	insideDuration time.Duration
}

// recordConnection follows the boundaries of the TLS records in its input.
type recordConnection struct {
	net.Conn
	recordProgress
	// header has headerSize bytes of an incomplete header. missingSize bytes of the last body have not arrived.
	header                  [recordHeaderSize]byte
	headerSize, missingSize int
}

func (c *recordConnection) Read(buffer []byte) (int, error) {
	if c.headerSize+c.missingSize > 0 {
		defer func(startTime time.Time) { c.insideDuration += time.Since(startTime) }(time.Now())
	}
	count, err := c.Conn.Read(buffer)
	c.receivedSize += int64(count)
	for input := buffer[:count]; len(input) > 0; {
		bodySize := min(c.missingSize, len(input))
		headerSize := copy(c.header[c.headerSize:], input[bodySize:])
		c.missingSize, c.headerSize, input = c.missingSize-bodySize, c.headerSize+headerSize, input[bodySize+headerSize:]
		if c.headerSize == recordHeaderSize {
			c.headerSize, c.missingSize = 0, int(binary.BigEndian.Uint16(c.header[recordHeaderSize-2:]))
		}
	}
	return count, err
}

// getRecordProgress returns zero unless connection is from NewTLSListener. It must not overlap a read.
func getRecordProgress(connection net.Conn) recordProgress {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		if records, hasRecords := secured.NetConn().(*recordConnection); hasRecords {
			return records.recordProgress
		}
	}
	return recordProgress{}
}

func unwrapTLS(connection net.Conn) net.Conn {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if records, hasRecords := connection.(*recordConnection); hasRecords {
		return records.Conn
	}
	return connection
}
