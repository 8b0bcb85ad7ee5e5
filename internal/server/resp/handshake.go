package resp

import (
	"fmt"
	"path"
	"strings"

	"github.com/tidwall/redcon"
)

const (
	// redisVersion is reported to clients that choose their handshake by version.
	redisVersion = "7.0.0"
	// defaultUser is the name that clients send with a password alone. Without TLS it is the only user, and accepts any password.
	defaultUser       = "default"
	maxClientNameSize = 1024
)

// configuration holds the parameters that redis-benchmark asks for.
var configuration = [][2]string{{"appendonly", "yes"}, {"databases", "1"}, {"save", ""}}

func (s *session) addPing(arguments [][]byte) {
	if len(arguments) == 0 {
		s.addLiteral(redcon.AppendString(nil, "PONG"))
	} else {
		s.addLiteral(redcon.AppendBulk(nil, arguments[0]))
	}
}

func (s *session) addQuit([][]byte) {
	s.addOK()
	s.isClosing = true
}

func (s *session) addSelect(arguments [][]byte) {
	if string(arguments[0]) == "0" {
		s.addOK()
	} else {
		s.addError("DB index is out of range: only database 0 exists")
	}
}

func (s *session) addAuth(arguments [][]byte) {
	if s.login == nil && len(arguments) == 1 {
		s.addError("AUTH <password> called without any password configured for the default user")
		return
	}
	userName := []byte(defaultUser)
	if len(arguments) == 2 {
		userName = arguments[0]
	}
	if s.authenticateToken(userName, arguments[len(arguments)-1]) {
		s.addOK()
	}
}

func (s *session) addHello(arguments [][]byte) {
	isRESP3, name := s.isRESP3, []byte(s.name)
	if len(arguments) > 0 {
		if isRESP3 = string(arguments[0]) == "3"; !isRESP3 && string(arguments[0]) != "2" {
			s.addError("unsupported protocol version %s, expected 2 or 3", quoteArgument(arguments[0]))
			return
		}
		arguments = arguments[1:]
	}
	for len(arguments) > 0 {
		switch option := string(convertToUpper(arguments[0])); {
		case option == "AUTH" && len(arguments) >= 3:
			if !s.authenticateToken(arguments[1], arguments[2]) {
				return
			}
			arguments = arguments[3:]
		case option == "SETNAME" && len(arguments) >= 2 && len(arguments[1]) <= maxClientNameSize:
			name, arguments = arguments[1], arguments[2:]
		default:
			s.addError("syntax error at HELLO option %s", quoteArgument(arguments[0]))
			return
		}
	}
	if !s.authenticateSession() {
		return
	}
	s.isRESP3, s.name = isRESP3, string(name)
	protocol := int64(2)
	if isRESP3 {
		protocol = 3
	}
	properties := [][2]string{{"server", "tierkv"}, {"version", redisVersion}, {"mode", "standalone"}, {"role", "master"}}
	literal := s.appendMap(nil, len(properties)+2, properties)
	literal = redcon.AppendInt(redcon.AppendBulkString(literal, "proto"), protocol)
	s.addLiteral(redcon.AppendArray(redcon.AppendBulkString(literal, "modules"), 0))
}

// appendMap appends the header of a map with pairCount pairs, and the first of them.
func (s *session) appendMap(buffer []byte, pairCount int, pairs [][2]string) []byte {
	if s.isRESP3 {
		buffer = fmt.Appendf(buffer, "%%%d\r\n", pairCount)
	} else {
		buffer = redcon.AppendArray(buffer, 2*pairCount)
	}
	for _, pair := range pairs {
		buffer = redcon.AppendBulkString(redcon.AppendBulkString(buffer, pair[0]), pair[1])
	}
	return buffer
}

func (s *session) addClient(arguments [][]byte) {
	switch subcommand := string(convertToUpper(arguments[0])); {
	case subcommand == "SETINFO" && len(arguments) == 3:
		s.addOK()
	case subcommand == "SETNAME" && len(arguments) == 2 && len(arguments[1]) <= maxClientNameSize:
		s.name = string(arguments[1])
		s.addOK()
	case subcommand == "GETNAME" && s.name == "":
		s.addLiteral(appendNull(nil, s.isRESP3))
	case subcommand == "GETNAME":
		s.addLiteral(redcon.AppendBulkString(nil, s.name))
	default:
		s.addError("unknown subcommand or wrong arguments for CLIENT %s", quoteArgument(arguments[0]))
	}
}

func (s *session) addConfig(arguments [][]byte) {
	if string(convertToUpper(arguments[0])) != "GET" || len(arguments) == 1 {
		s.addError("only CONFIG GET with a parameter is supported; use `tierkv config`")
		return
	}
	var matches [][2]string
	for _, parameter := range configuration {
		for _, pattern := range arguments[1:] {
			if isMatch, _ := path.Match(strings.ToLower(string(pattern)), parameter[0]); isMatch {
				matches = append(matches, parameter)
				break
			}
		}
	}
	s.addLiteral(s.appendMap(nil, len(matches), matches))
}

// addCommandList describes no commands. An error for COMMAND DOCS makes redis-cli use its built-in help.
func (s *session) addCommandList(arguments [][]byte) {
	if len(arguments) == 0 {
		s.addLiteral(redcon.AppendArray(nil, 0))
	} else {
		s.addError("unknown subcommand for COMMAND %s", quoteArgument(arguments[0]))
	}
}

func (s *session) addInfo([][]byte) {
	s.addLiteral(redcon.AppendBulkString(nil, "# Server\r\nserver_name:tierkv\r\nredis_version:"+redisVersion+"\r\nredis_mode:standalone\r\n"+
		"\r\n# Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n\r\n# Cluster\r\ncluster_enabled:0\r\n"))
}
