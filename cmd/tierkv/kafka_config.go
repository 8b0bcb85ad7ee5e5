package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

// kafkaFlags are the flags of `kafka sink` and `kafka source`.
type kafkaFlags struct {
	configPath, httpAddress, logLevel, logFormat string
	client                                       clientFlags
}

// kafkaFile is their configuration file. The settings that have a flag apply unless that is given.
type kafkaFile[Config any] struct {
	Kafka kafkaclient.Config `yaml:"kafka"`
	Store struct {
		Endpoints      []string `yaml:"endpoints"`
		TLSCA          string   `yaml:"tls_ca"`
		TLSCertificate string   `yaml:"tls_cert"`
		TLSKey         string   `yaml:"tls_key"`
		TokenFile      string   `yaml:"token_file"`
	} `yaml:"store"`
	HTTPAddress string `yaml:"http_address"`
	LogLevel    string `yaml:"log_level"`
	LogFormat   string `yaml:"log_format"`
	Connector   Config `yaml:",inline"`
}

// yamlDetailPattern matches the Go types and the values in the decoder's errors. A value may be a misplaced secret.
var yamlDetailPattern = regexp.MustCompile("(?m) in type .*$| `.*`")

func (f *kafkaFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.configPath, "config", "", "`path` of the YAML configuration file (required)")
	flags.StringVar(&f.httpAddress, "http-address", "", "`host:port` of /metrics, /healthz and /readyz (default none)")
	flags.StringVar(&f.logLevel, "log-level", "info", "`level` of the log: debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log: text or json")
	f.client.addConnectionFlags(flags)
}

// readKafkaFile also sets those of flagSet, which holds flags, that the file has and the command line lacks.
func readKafkaFile[Config any](flags *kafkaFlags, flagSet *pflag.FlagSet) (*kafkaFile[Config], error) {
	if flags.configPath == "" {
		return nil, errors.New("is required")
	}
	text, err := os.ReadFile(flags.configPath)
	if err != nil {
		return nil, err
	}
	file, err := decodeKafkaFile[Config](text)
	if err != nil {
		return nil, err
	}
	for name, value := range map[string]string{
		"endpoints": strings.Join(file.Store.Endpoints, ","), tokenFileFlag: file.Store.TokenFile,
		"tls-ca": file.Store.TLSCA, "tls-cert": file.Store.TLSCertificate, "tls-key": file.Store.TLSKey,
		"http-address": file.HTTPAddress, "log-level": file.LogLevel, "log-format": file.LogFormat,
	} {
		if value != "" && !flagSet.Changed(name) {
			err = errors.Join(err, flagSet.Set(name, value))
		}
	}
	return file, err
}

func decodeKafkaFile[Config any](text []byte) (*kafkaFile[Config], error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	file := new(kafkaFile[Config])
	if err := decoder.Decode(file); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, fmt.Errorf("%s\nA template must be in single quotes, a list in brackets, and a duration like 30s",
			yamlDetailPattern.ReplaceAllString(err.Error(), ""))
	}
	for {
		var document any
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			return file, nil
		}
		if err != nil || document != nil {
			return nil, errors.New("a second YAML document starts; remove the `---`")
		}
	}
}
