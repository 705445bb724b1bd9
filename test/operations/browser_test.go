package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/prerequisite"
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which the console tests save screenshots")

// insecureHostName resolves to 127.0.0.1 in the browser, which does not treat its pages as a secure context.
const insecureHostName = "console.test"

// browser drives one tab of headless Chromium with the DevTools protocol, whose messages end with a zero byte.
type browser struct {
	t            *testing.T
	requests     *os.File
	responseFile *os.File
	responses    *bufio.Reader
	lastID       int
	sessionID    string
	// exceptions are those that no script of the page caught.
	exceptions []string
}

func startBrowser(t *testing.T, extraFlags ...string) *browser {
	path, err := exec.LookPath("chromium")
	prerequisite.Require(t, "chromium", err)
	requestReader, requestWriter, requestErr := os.Pipe()
	responseReader, responseWriter, responseErr := os.Pipe()
	require.NoError(t, errors.Join(requestErr, responseErr))
	profile := t.TempDir()
	// The resolver rule keeps the browser's own services off the network.
	command := exec.Command(path, "--headless", "--no-sandbox", "--disable-gpu", "--hide-scrollbars", "--remote-debugging-pipe",
		"--user-data-dir="+profile, "--disable-background-networking", "--no-proxy-server",
		"--host-resolver-rules=MAP "+insecureHostName+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.*")
	command.Args = append(command.Args, extraFlags...)
	// In the C locale, the browser cannot save a download whose name is not ASCII.
	command.Env = append(os.Environ(), "LC_ALL=C.UTF-8")
	command.ExtraFiles, command.SysProcAttr = []*os.File{requestReader, responseWriter}, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, errors.Join(command.Start(), requestReader.Close(), responseWriter.Close()))
	b := &browser{t: t, requests: requestWriter, responseFile: responseReader, responses: bufio.NewReader(responseReader)}
	t.Cleanup(func() {
		require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
		_ = command.Wait() // It reports the signal.
		require.NoError(t, errors.Join(requestWriter.Close(), responseReader.Close()))
		require.Empty(t, b.exceptions)
	})

	var target struct{ TargetID, SessionID string }
	b.call("Target.createTarget", map[string]any{"url": "about:blank"}, &target)
	b.call("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.call("Runtime.enable", nil, new(any))
	b.resize(1280, 900)
	return b
}

func (b *browser) call(method string, parameters map[string]any, result any) {
	b.t.Helper()
	require.NoError(b.t, b.tryCall(method, parameters, result))
}

func (b *browser) tryCall(method string, parameters map[string]any, result any) error {
	b.lastID++
	request := requireResult(json.Marshal(struct {
		ID         int            `json:"id"`
		SessionID  string         `json:"sessionId,omitempty"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
	}{b.lastID, b.sessionID, method, parameters}))(b.t)
	requireResult(b.requests.Write(append(request, 0)))(b.t)
	require.NoError(b.t, b.responseFile.SetReadDeadline(time.Now().Add(waitTimeout)))
	for {
		var response struct {
			ID                    int
			Method                string
			Result, Error, Params json.RawMessage
		}
		message := requireResult(b.responses.ReadBytes(0))(b.t)
		require.NoError(b.t, json.Unmarshal(message[:len(message)-1], &response))
		switch {
		case response.Method == "Runtime.exceptionThrown":
			b.exceptions = append(b.exceptions, string(response.Params))
		case response.ID == b.lastID && response.Error != nil:
			return fmt.Errorf("%s: %s", method, response.Error)
		case response.ID == b.lastID:
			return json.Unmarshal(response.Result, result)
		}
	}
}

func (b *browser) resize(width, height int) {
	b.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false}, new(any))
}

// waitFor evaluates a JavaScript expression until it is true.
func (b *browser) waitFor(expression string) {
	b.t.Helper()
	waitUntil(b.t, func() error { return b.checkExpression(expression) })
}

func (b *browser) checkExpression(expression string) error {
	var evaluation struct{ Result struct{ Value any } }
	err := b.tryCall("Runtime.evaluate", map[string]any{"expression": expression}, &evaluation)
	if err == nil && evaluation.Result.Value != true {
		err = fmt.Errorf("%s is %v, expected true", expression, evaluation.Result.Value)
	}
	return err
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitFor(fmt.Sprintf("(e => e.checkVisibility() && e.textContent.includes(%s))(document.querySelector(%q))", strconv.Quote(expected), selector))
}

func (b *browser) openURL(url string) {
	b.t.Helper()
	var errorText string
	waitUntil(b.t, func() error {
		var navigation struct{ ErrorText string }
		b.call("Page.navigate", map[string]any{"url": url}, &navigation)
		// Chromium itself aborts its connections when its certificate verifier or the machine's network changes.
		if errorText = navigation.ErrorText; errorText == "net::ERR_CERT_VERIFIER_CHANGED" || errorText == "net::ERR_NETWORK_CHANGED" {
			return errors.New(errorText)
		}
		return nil
	})
	require.Empty(b.t, errorText, "navigation to %s", url)
}

// pressKey takes a value of KeyboardEvent.key.
func (b *browser) pressKey(key string) {
	for _, kind := range []string{"keyDown", "keyUp"} {
		b.call("Input.dispatchKeyEvent", map[string]any{
			"type": kind, "key": key, "text": map[string]string{"Enter": "\r"}[key], "windowsVirtualKeyCode": map[string]int{"Tab": '\t', "Enter": '\r'}[key],
		}, new(any))
	}
}

// typeText replaces the value of an input.
func (b *browser) typeText(selector, text string) {
	b.waitFor(fmt.Sprintf("(e => (e.focus(), e.select(), true))(document.querySelector(%q))", selector))
	b.call("Input.insertText", map[string]any{"text": text}, new(any))
}

// tapElement touches the point at offsetX and offsetY in an element.
func (b *browser) tapElement(selector string, offsetX, offsetY float64) {
	var evaluation struct {
		Result struct{ Value struct{ X, Y float64 } }
	}
	expression := fmt.Sprintf("(e => (e.scrollIntoView(), e.getBoundingClientRect().toJSON()))(document.querySelector(%q))", selector)
	b.call("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true}, &evaluation)
	point := map[string]any{"x": evaluation.Result.Value.X + offsetX, "y": evaluation.Result.Value.Y + offsetY}
	b.call("Input.dispatchTouchEvent", map[string]any{"type": "touchStart", "touchPoints": []any{point}}, new(any))
	b.call("Input.dispatchTouchEvent", map[string]any{"type": "touchEnd", "touchPoints": []any{}}, new(any))
}

// waitForRefresh returns once the page has rendered another overview, as its request for the next one shows.
func (b *browser) waitForRefresh() {
	b.waitFor("performance.clearResourceTimings(), true")
	b.waitFor("performance.getEntriesByName(location.origin + '/console/overview').length >= 2")
}

func (b *browser) logIn(url, accessKey, secretKey string) {
	b.t.Helper()
	b.openURL(url)
	b.waitForText("#login", "Log in")
	b.waitFor(fmt.Sprintf("(f => (f.access_key.value = %q, f.secret_key.value = %q, f.requestSubmit(), true))(document.forms.login)", accessKey, secretKey))
}

// saveScreenshot does nothing unless -screenshots is set.
func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		var screenshot struct{ Data []byte }
		b.call("Page.captureScreenshot", nil, &screenshot)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), screenshot.Data, 0o644))
	}
}
