package test

import (
	"fmt"
	"strings"
	"testing"
)

func TestRetentionCommands(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for _, key := range []string{"a", "m/1", "m/kept/1"} {
		c.runCommand("put", key, "v")
		c.runCommand("range", "tier")
	}
	c.tryCommand("retention", "set", "--prefix", "", "1s").requireFailure(t, 2, "--all-keys")
	c.tryCommand("retention", "set", "--prefix", "m/", "0s").requireFailure(t, 2, "at least 1s")
	c.tryCommand("retention", "delete", "--prefix", "m/").requireFailure(t, 1, "no retention rule")
	c.runCommand("retention", "set", "--prefix", "m/kept/", "forever")
	waitForOutput := func(expected string, arguments ...string) {
		waitUntil(t, func() error {
			if output := c.runCommand(arguments...); !strings.Contains(output, expected) {
				return fmt.Errorf("%q printed %q, expected %q", arguments, output, expected)
			}
			return nil
		})
	}
	waitForOutput(`"expired_writes":1,`, "retention", "set", "--prefix", "m/", "1s", "--dry-run", "--json")
	if output := c.runCommand("retention", "list", "--json"); output != `[{"prefix":"m/kept/","duration":"forever"}]`+"\n" {
		t.Errorf("after the dry runs, the rules are %s", output)
	}
	c.runCommand("retention", "set", "--prefix", "m/", "1s")
	waitForOutput("a\tv\nm/kept/1\tv\n", "scan")
	c.runCommand("retention", "delete", "--prefix", "m/")
	c.killNodes(c.Nodes...)
	c.restartNodes(c.Nodes...)
	c.tryCommand("get", "m/1").requireFailure(t, 1, "not found")

	location, target := "file://"+t.TempDir(), startAdditionalCluster(t, clusterOptions{})
	c.runCommand("backup", "create", "--to", location)
	for _, step := range []struct{ command, expected string }{
		{"restore --from " + location, "until `tierkv retention resume`"},
		{"retention list", "forever\nthe rules are paused"},
		{"retention resume --dry-run", "removes about 0 writes"},
		{"status --json", "retention_paused"},
		{"retention resume --json", `"dry_run":false`},
	} {
		if result := target.tryCommand(strings.Fields(step.command)...); !strings.Contains(result.output, step.expected) {
			t.Errorf("%q gave %+v, expected %q", step.command, result, step.expected)
		}
	}
	if output := target.runCommand("retention", "list"); strings.Contains(output, "paused") {
		t.Errorf("after retention resume, the rules are %s", output)
	}
}
