package resp

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// maxKeyCount bounds the keys of one command.
	maxKeyCount = 1 << 16
	// maxEchoedSize bounds the client's text in an error reply.
	maxEchoedSize = 64
	unbounded     = math.MaxInt
)

// command describes one command. The counts and the arguments of add exclude its name.
type command struct {
	minCount, maxCount int
	add                func(s *session, arguments [][]byte)
}

var (
	getRequest = kv.Request{Kind: kv.KindGet}
	// The condition yields the count of removed keys.
	deleteRequest = kv.Request{Kind: kv.KindDelete, Condition: kv.ConditionPresent, IsCountedDelete: true}
)

var commands = map[string]command{
	"GET":    {1, 1, func(s *session, keys [][]byte) { s.addRequests(replyValue, getRequest, keys) }},
	"MGET":   {1, unbounded, func(s *session, keys [][]byte) { s.addRequests(replyValues, getRequest, keys) }},
	"EXISTS": {1, unbounded, func(s *session, keys [][]byte) { s.addRequests(replyCount, getRequest, keys) }},
	"STRLEN": {1, 1, func(s *session, keys [][]byte) { s.addRequests(replyLength, getRequest, keys) }},
	"DEL":    {1, unbounded, func(s *session, keys [][]byte) { s.addRequests(replyCount, deleteRequest, keys) }},
	"UNLINK": {1, unbounded, func(s *session, keys [][]byte) { s.addRequests(replyCount, deleteRequest, keys) }},
	"SET":    {2, unbounded, (*session).addSet},
	"MSET":   {2, unbounded, (*session).addAtomicSet},
	"SETNX": {2, 2, func(s *session, arguments [][]byte) {
		s.addRequests(replyCount, kv.Request{Kind: kv.KindPut, Value: arguments[1], Condition: kv.ConditionAbsent}, arguments[:1])
	}},

	"DELIFEQ":   {2, 2, (*session).addDeleteIfEqual},
	"DELEX":     {1, 3, (*session).addConditionalDelete},
	"DELRANGE":  {2, 2, func(s *session, bounds [][]byte) { s.deleteSpan(nil, bounds[0], bounds[1]) }},
	"DELPREFIX": {1, 1, func(s *session, prefixes [][]byte) { s.deleteSpan(prefixes[0], nil, nil) }},

	"PING":    {0, 1, (*session).addPing},
	"ECHO":    {1, 1, (*session).addPing},
	"HELLO":   {0, 6, (*session).addHello},
	"AUTH":    {1, 2, (*session).addAuth},
	"SELECT":  {1, 1, (*session).addSelect},
	"CLIENT":  {1, unbounded, (*session).addClient},
	"CONFIG":  {1, unbounded, (*session).addConfig},
	"COMMAND": {0, unbounded, (*session).addCommandList},
	"INFO":    {0, unbounded, (*session).addInfo},
	"QUIT":    {0, 0, (*session).addQuit},
}

const (
	noExpiry       = "keys do not expire"
	noAtomicity    = "only MSET writes several keys atomically"
	noTransactions = "there are no transactions"
)

// refusals explains why tierkv cannot keep the guarantee of some common commands.
var refusals = map[string]string{
	"SETEX": noExpiry, "PSETEX": noExpiry, "EXPIRE": noExpiry, "PEXPIRE": noExpiry, "EXPIREAT": noExpiry, "GETEX": noExpiry,
	"MSETNX": noAtomicity, "RENAME": noAtomicity,
	"MULTI": noTransactions, "EXEC": noTransactions, "DISCARD": noTransactions, "WATCH": noTransactions,
}

// convertToUpper converts a keyword to upper case in place.
func convertToUpper(word []byte) []byte {
	for i, letter := range word {
		if 'a' <= letter && letter <= 'z' {
			word[i] = letter - 'a' + 'A'
		}
	}
	return word
}

func quoteArgument(argument []byte) string {
	return fmt.Sprintf("%q", argument[:min(len(argument), maxEchoedSize)])
}

// addCommand appends exactly one reply, and the steps that it needs.
func (s *session) addCommand(arguments [][]byte) {
	name, arguments := convertToUpper(arguments[0]), arguments[1:]
	command, isKnown := commands[string(name)]
	switch {
	case string(name) == "MULTI" && !s.isInTransaction:
		// After an error for MULTI, go-redis reads none of the other replies, and takes them for those of later commands.
		s.isInTransaction = true
		s.addOK()
	case s.isInTransaction && string(name) == "EXEC":
		s.isInTransaction = false
		s.addLiteral(redcon.AppendError(nil, "EXECABORT Transaction discarded: "+noTransactions))
	case !s.admitCommand(name):
	case !isKnown:
		s.addUnknownCommand(name)
	case s.isInTransaction && string(name) != "QUIT":
		s.addError("%s was not run: it follows MULTI, and %s; send DISCARD", name, noTransactions)
	case len(arguments) < command.minCount || len(arguments) > command.maxCount:
		s.addError("wrong number of arguments for '%s' command", strings.ToLower(string(name)))
	default:
		command.add(s, arguments)
	}
}

func (s *session) addUnknownCommand(name []byte) {
	switch string(name) {
	case "DISCARD":
		if s.isInTransaction {
			s.isInTransaction = false
			s.addOK()
			return
		}
	case "POST", "HOST:":
		// The body of an HTTP request, which any web page can make a browser send here, must not run as commands.
		s.isClosing = true
	}
	if reason, isRefused := refusals[string(name)]; isRefused {
		s.addError("%s is not supported: %s", name, reason)
	} else {
		s.addError("unknown command %s", quoteArgument(name))
	}
}

func (s *session) addLiteral(literal []byte) {
	if s.replies = append(s.replies, reply{literal: literal}); s.batch.commands != nil {
		s.batch.commands.AddLiteral(len(literal))
	}
}

func (s *session) addOK() { s.addLiteral(redcon.AppendOK(nil)) }

func (s *session) addError(format string, arguments ...any) {
	s.addLiteral(redcon.AppendError(nil, "ERR "+fmt.Sprintf(format, arguments...)))
}

// addRequests adds one step for each key, or none if any is invalid or denied.
func (s *session) addRequests(kind replyKind, request kv.Request, keys [][]byte) {
	if len(keys) > maxKeyCount {
		s.addError("command has %d keys, expected at most %d", len(keys), maxKeyCount)
		return
	}
	for _, request.Key = range keys {
		if err := request.Validate(); err != nil {
			s.addError("%v", err)
			return
		}
		if !s.authorizeRequest(&request) {
			return
		}
	}
	s.addSteps(kind, request, keys)
}

// addAtomicSet serves MSET, whose keys must be in one key group unless there is only one.
func (s *session) addAtomicSet(arguments [][]byte) {
	if len(arguments)%2 != 0 {
		s.addError("wrong number of arguments for 'mset' command")
		return
	} else if len(arguments) == 2 {
		s.addSet(arguments)
		return
	}
	mutations := make([]kv.Mutation, 0, 4)
	for ; len(arguments) > 0 && len(mutations) <= kv.MaxAtomicCount; arguments = arguments[2:] {
		mutations = append(mutations, kv.Mutation{Key: arguments[0], Value: arguments[1]})
	}
	if request, err := kv.NewAtomicRequest(nil, mutations); err != nil {
		s.addError("%v", err)
	} else {
		s.addRequests(replyOK, request, [][]byte{request.Key})
	}
}

func (s *session) addSet(arguments [][]byte) {
	request := kv.Request{Kind: kv.KindPut, Value: arguments[1]}
	for options := arguments[2:]; len(options) > 0; options = options[1:] {
		option, isUnconditional := string(convertToUpper(options[0])), request.Condition == kv.ConditionNone
		switch {
		case option == "NX" && isUnconditional:
			request.Condition = kv.ConditionAbsent
		case option == "XX" && isUnconditional:
			request.Condition = kv.ConditionPresent
		case option == "IFEQ" && isUnconditional && len(options) > 1:
			options = options[1:]
			request.Condition, request.Expected = kv.ConditionEquals, options[0]
		case option == "IFNEWER" && isUnconditional && len(options) > 1:
			options = options[1:]
			versionSize, err := strconv.Atoi(string(options[0]))
			if err == nil {
				request.Condition, err = kv.NewNewerCondition(versionSize)
			}
			if err != nil {
				s.addError("IFNEWER has the version size %s, expected 1 to %d", quoteArgument(options[0]), kv.MaxVersionSize)
				return
			}
		case option == "KEEPTTL":
		case option == "EX" || option == "PX" || option == "EXAT" || option == "PXAT":
			s.addError("SET option %s is not supported: %s", option, noExpiry)
			return
		case option == "GET":
			s.addError("SET option GET is not supported: a write does not return the previous value")
			return
		default:
			s.addError("syntax error at SET option %s", quoteArgument(options[0]))
			return
		}
	}
	s.addRequests(replyOK, request, arguments[:1])
}
